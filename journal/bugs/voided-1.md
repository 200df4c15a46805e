# voided-1 to voided-5: an override on a rebooted gateway fails a command that waits on board

Status: fixed, except voided-4. **Found by** a model tester of the fix of [backstep-1](backstep-1.md).

**Symptom.** The command ends `failed` with `spacecraft_state_lost`, in 2 of 2 runs for each of the first four triggers. Only in voided-4 does the spacecraft restart.

| ID | Further trigger | Cause, from reading | b2624549 |
|---|---|---|---|
| voided-1 | No counter, and the override loses the release | `forgetTimes` has no boot for `TrustedLockBoot` | Delivers |
| voided-2 | No counter, and an earlier correction of 3 s | The downtime moves the link offset, which voids every lock | Delivers |
| voided-3 | No counter, and an earlier override in that gap | That override has cleared `ReleaseBoot` | Delivers |
| voided-4 | No counter, and a crash after a later uplink-only pass | `UnconfirmedStepAt` is set although no step happened | Delivers |
| voided-5 | A counter | `isUnusedByEarlierBoots` rejects overridden streams, and a counter disables locks | Fails |

**Fix.** An override records as `TrustedLockBoot` the latest known boot, if the stream was unreleased or released to that boot. The ground accepts that boot's record without a lock, and compares no times.

**Why no command runs twice.** No earlier boot connected the stream, and none ran during the lost commands. A later boot has another ID. Within one boot, with or without a counter, a record that waits was never connected.
A deleted record is not created again, because `mayOpen` is unchanged. A deposed leader's uncommitted handshake could name too late a boot, so only one that `ConfirmBoot` has followed counts.

**Test.** `TestP5OverrideKeepsAStreamThatWaitsInTheKnownBoot` and `TestP1OverrideTrustsOnlyAnExistingRecordOfACommittedBoot`. With separate processes, the four sequences deliver (one run each).

**Cost.** One command for each boot, and one field.

**Why voided-4 stays.** The survivor's log is the same whether or not it missed a backward correction. If it did, the spacecraft's clock is ahead by an unknown time, and trusting the lock is the double run of backstep-1. No fix was built. It is the expected failure `voided-4`.
