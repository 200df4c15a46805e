# files-10: a repeated directory pull skipped changed files

Found by a model tester of file transfers.

**Symptom.** After a failed pull, the next exited 0 without new, changed or locally deleted files.

**Cause.** Everything before a saved cursor was skipped unchecked.

**Fix.** The client records and rehashes the files before the cursor, and sends their digest. The agent sends everything if its own differs. With an agent that does not answer that check, the client asks for everything.

**Test.** `TestRepeatedPullOfADirectoryChecksTheFilesThatItSkips`.

**Cost.** An optional field in requests. One changed file before the cursor repeats the whole directory. A pull that 73b1aa6 left unfinished sends a new request.
