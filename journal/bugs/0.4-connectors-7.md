# connectors-7: `receive` had no fallback name for a colon on exFAT

Found by a model tester.

**Symptom.** Each `receive` of `scene-12:00.raw` exited 1, and the file stayed in the inbox.

**Cause.** Every candidate name kept the character, and exfat-fuse answers `ENOENT`.

**Fix.** The short name replaces what exFAT and NTFS refuse, and that error of the rename marks a name as invalid.

**Test.** `TestFallbackNameFitsAnyFileSystem`.
