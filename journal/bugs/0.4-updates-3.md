# updates-3: a stalled or full data disk prevented every update

Found by a model tester.

**Symptom.** With `data_dir` frozen, an update stayed `active`, and `status` had no problem. With that disk or the counter's filled by another file, it stayed `active` with `spacecraft_disk_full`.

**Cause.** An update passes through the custody on that disk. The supervisor starts rescue mode only for a slot without heartbeats, and the slot sent them however long the disk took.

**Fix.** The slot [changes to rescue mode by itself](../disk-rescue.md), until the disks take a write. The supervisor no longer waits for a process that cannot exit.
An update is also offered to its receiver on a nearly full disk, where it had waited like a customer's upload.

**Tests.** `TestSpacecraftWhoseDiskTakesNoWriteInstallsAnUpdate`, `TestSpacecraftLeavesRescueModeOnceItsDiskTakesWrites` and `TestStalledDiskCausesRescueModeUntilItAnswers`.

**Cost.** A stall of over a minute, or 30 s without space for a commit, now counts as a crash of the process, and is followed by at least 30 s of rescue mode.

## Two leads of the same tester

- **An update that expired on board ended `failed` in doubt,** if an earlier attempt had lost its receipt. A spacecraft answers "expired" only for a serial above all that it has tried, so that answer now ends the doubt. See `TestUpdateThatExpiredOnBoardIsNotInDoubt`.
- **The certificate and key for the modem had no second copy.** Each start now copies them to the slots' directory, and uses that copy if its own files fail. `TestSpacecraftTakesUpdateAfterFaultOfEachFile` damages both.
