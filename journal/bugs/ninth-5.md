# ninth-5: renaming the destination's parent directory failed a pull at the downlink limit

Found by a model tester of the fix of [agents-5](agents-5.md), which caused it.

**Symptom.** The pull exited 1 with ENOENT at its next checkpoint.

**Cause.** `syncWithDirectory` reopened the directory by name, for a single file and for a directory's part file.

**Fix.** It syncs the `os.Root` through which the file was opened.

**Test.** `TestLinuxPullAboveTheShareSucceedsInARenamedDirectory`. On real processes, a pull of 40 MiB with a limit of 16 MiB now stores its file in the renamed directory.

**Cost.** None. Messages still name the path that the user gave.
