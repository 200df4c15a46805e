# files-11: a special entry stopped a directory pull

Found by a model tester of file transfers.

**Symptom.** A link to a directory, a dangling link, a FIFO or a socket failed every pull at that entry.

**Cause.** The agent opened each entry that was not a directory, and stopped at the first error.

**Fix.** It omits and logs such entries, omits files that have vanished, and reports an unreadable file after the others.

**Test.** `TestPullOfADirectoryOmitsSpecialEntries`.

**Cost.** The agent holds the directory's names in memory. Only its log names the omitted entries.
