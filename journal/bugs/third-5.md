# third-5: a pull took the user's new directory for that of an abandoned pull

Found by a model tester of the clients' fixes. It was a regression from agents-2.

**Symptom.** After an abandoned `pull sat-001:logs out` and `rm -r out`, a pull into a new `out` wrote there instead of `out/logs`, and overwrote the user's files.

**Cause.** The pull's record identified its directory by name only.

**Fix.** The pull puts an empty `.passvpn-unfinished-HASH` into the directory that it creates, and removes it on success. A repeat continues only in a directory with that file.
An inode number would not do, because file systems reuse it.

**Test.** `TestPullWritesBelowADirectoryThatItDidNotCreate`. On real processes, the user's file is now unchanged.

**Cost.** An abandoned pull leaves that file. If a pull fails between creating the directory and the file, its repeat sends a new request, and writes below the directory.
