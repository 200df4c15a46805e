# voided-1 to voided-5: an override on a rebooted gateway fails a command that waits on board

Status: open. **Found by** a model tester of the fix of [backstep-1](backstep-1.md).

**Symptom.** The command ends `failed` with `spacecraft_state_lost`, in 2 of 2 runs for each of the first four triggers. Only in voided-4 does the spacecraft restart.

| ID | Further trigger | Cause, from reading | b2624549 |
|---|---|---|---|
| voided-1 | No counter, and the override loses the release | `forgetTimes` has no boot for `TrustedLockBoot` | Delivers |
| voided-2 | No counter, and an earlier correction of 3 s | The downtime moves the link offset, which voids every lock | Delivers |
| voided-3 | No counter, and an earlier override in that gap | That override has cleared `ReleaseBoot` | Delivers |
| voided-4 | No counter, and a crash after a later uplink-only pass | `UnconfirmedStepAt` is set although no step happened | Delivers |
| voided-5 | A counter | `isUnusedByEarlierBoots` rejects overridden streams, and a counter disables locks | Fails |

**Why it stays.** No fix was tried. voided-1, 3 and 4 are costs of the fix of backstep-1, which stays because that bug ran a command twice.

**Test.** The expected failures `voided-1` have every trigger but the fourth.
