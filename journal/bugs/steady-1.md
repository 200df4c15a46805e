# steady-1: held-back bytes kept commands off a full spacecraft disk

Found by a model tester of the fixes of [history-20](history-20.md) and [longgap-6](longgap-6.md). It was a regression of 8b3f2af2.

**Symptom.** Six uploads crossed LOS, and another file then filled the disk. An expedited command of 15 bytes did not arrive in the next pass.

**Cause.** Each paused upload held 12,960 bytes for its trickle, no longer 512. Together they exceeded the 64 KiB below which a customer's small streams arrive on any disk.

**Fix.** That comparison omits what each upload holds back beyond 512 bytes.

**Test.** `TestHeldBackBytesLeaveTheGuaranteeForCommands`. On real processes, the command now arrives after 0.1 s.

**Cost.** While a customer's space on board is full, the spacecraft scans its streams four times a second.
