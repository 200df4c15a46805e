# guards3-2: a spacecraft that started on a stalled disk took no update

- **Found by:** a model tester, in the fix of [updates-3](0.4-updates-3.md).
- **Symptom:** In rescue mode, each update ended `rolled_back`, with "data_dir is in use by another process". It took a start during the stall, as after a restart or a first update.
- **Cause:** The abandoned start was blocked with the lock of `data_dir`, and its process could not exit. The trial needed that lock, and so did the next slot, whose failures counted against its version.
- **Fix:** A trial only reads, so it takes no lock. A slot that finds the lock taken enters rescue mode by itself, until the disk takes a write.
  Releasing the lock early was rejected, because the blocked write can still complete.
- **Test:** `TestSpacecraftKeepsAnUpdateWhileItsDataIsLocked` and `TestLockedDataDirectoryCausesRescueModeInsteadOfAFailure`.

`status` also blamed "none of its versions" for this rescue mode, and advised an update. Its text now fits a disk fault too.
