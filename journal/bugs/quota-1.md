# quota-1: a repeated `stream read -o` destroyed the freed start of a reply

Found by a model tester of quotas.

**Symptom.** After an interruption at the downlink limit, the repeat exited 0 with only the last 16 of 25 MB. This was a regression from stress-6.

**Cause.** The read began at the first byte in custody, and truncated the file.

**Fix.** The read continues a file that is at least as long as the freed part, and whose remainder equals the reply. It refuses any other file that is not empty.

**Test.** `TestReadContinuesAFileWhoseBytesWereFreed`.

**Cost.** Overwriting such a file needs `--offset`. The freed part of the file cannot be verified.
