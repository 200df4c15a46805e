# old-24: a crash lost the event of a refusal without quorum

Found by reasoning, and reproduced by a model tester.

**Symptom.** A gateway without quorum that was killed just after a refusal had no event for it.

**Cause.** The refusal was sent before its record was synced.

**Fix.** `refuseWithoutQuorum` answers after the write. It waits for a stalled disk for at most 2 s, because an explicit refusal matters more than its event. After 5 crashes, none of 150 refusals lacked an event, and none had two.

**Test.** `TestRefusalWithoutQuorumIsSavedBeforeItsReply`.

**Cost.** One fsync before such a refusal.
