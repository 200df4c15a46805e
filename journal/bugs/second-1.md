# second-1: commands failed that were saved while a crashed spacecraft was down in an uplink-only pass

**Found by** a model tester of the fix of [orbit-2](orbit-2.md), which caused it.

**Symptom.** A spacecraft without a counter was down for 6 s. Three commands that were saved meanwhile ended `failed` with `spacecraft_state_lost`.

**Cause.** They were released as soon as the route returned, which is within the uncertainty of the new boot's start.

**Fix.** Without a counter, after an interruption, a customer's live streams are released only while none of its new ones can wait for the next planned two-way pass.

**Test.** `TestInterruptedUplinkOnlyPassRisksNoStreamThatOutlivesTheNextTwoWayPass`. With separate processes, every command runs once, also after a second restart.

**Cost.** Part of orbit-2 is open again. If the plan has no later two-way pass, streams are released at once, and a restart can fail them.
