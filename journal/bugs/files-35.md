# files-35: a push sends a whole file for one changed byte

Status: open. The first push of a file that last travelled inside a directory is sent whole. After about 30 pushes to other paths, so is one from a machine without a copy, unless it has `--base`.

Found by a model tester of file transfers.

**Symptom.** The file had last been pushed inside a directory, or another machine pushed it after 34 other pushes.

**Cause.** Bases are looked for only among jobs with the same operation. The gateways keep 1 MiB of signatures for each customer and spacecraft.

**Failed attempts.** Hard links of a directory's large files as bases caused transfer-4 and transfer-7. The directory's whole batch as the base caused jobs-3. Both were undone, because a missed pass is worse than a longer upload.

**Fix.** A push frees the signature of its path's version before the installed one, so repeated pushes evict no other file's.

**Test.** `TestFilesOfADirectoryAreNotBases`, `TestOnlyTheSignaturesOfReplacedVersionsAreFreed`.
