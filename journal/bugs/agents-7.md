# agents-7: `stream read -o` appended to another reply's file

Found by a model tester of file agents and clients.

**Symptom.** A file of exactly the freed length got the rest of an unrelated reply, with exit 0.

**Cause.** The file was compared only beyond the freed offset, where it had no byte.

**Fix.** Before it frees the start of an unfinished reply, a command with `--output` records a digest of that prefix in the state directory. A file of exactly that length is continued only if it matches.

**Test.** `TestReadContinuesAFileOfTheFreedLengthOnlyIfItWroteIt`. `TestReadContinuesAFileWhoseBytesWereFreed` now expects a refusal without a record.

**Cost.** Such a file that another program or machine wrote is refused; append to it with `>>`. The digest covers the length and 1 MiB at each end.
