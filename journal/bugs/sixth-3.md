# sixth-3: a kept reply overwrote a newer version

Found by a model tester of the latest fixes. It was a regression from third-1.

**Symptom.** A repeat on a full disk stored a newer version of a file, which the payload then removed. The next repeat wrote the old version over it, and exited 0.

**Cause.** The newer reply was stored and freed, and the kept one was later stored over all of its paths.

**Fix.** The pull's record lists the files of newer replies before those leave custody. The kept reply skips each one that is still stored.

**Test.** `TestLinuxKeptReplyDoesNotOverwriteANewerVersion`. On real processes, the newer version now stays.

**Cost.** An optional field in the record. If that cannot be saved, both replies stay in custody until the repeat.
