# files-35: a push sends a whole file for one changed byte

Found by a model tester of file transfers.

**Symptom.** The file had last been pushed inside a directory, or another machine pushed it after 34 other pushes.

**Cause.** Bases were looked for only among jobs with the same operation. The gateways keep 1 MiB of signatures for each customer and spacecraft.

**Failed attempt.** Hard links of a directory's large files as bases caused transfer-4 and transfer-7, and were undone.

**Fix.** The base is the directory's whole batch, which every agent already keeps apart from the installed files. It is used if it is among the target's last 8 installed jobs, and at most 256 times as long as the file. A push also frees the signature of its path's version before the installed one, so repeated pushes evict no other file's.

**Test.** `TestFilesOfADirectoryAreNotBases`, `TestOnlyTheSignaturesOfReplacedVersionsAreFreed`.

**Cost.** The client indexes the whole batch. If the agent has evicted it, the push ends `interrupted`, as with any missing base. A large push searches the job history once more. The 1 MiB remains: after about 30 pushes to other paths, a machine without a copy sends the whole file, or needs `--base`.
