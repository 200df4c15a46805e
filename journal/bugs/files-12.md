# files-12: one unusable name blocked its whole batch

Found by a model tester of file transfers.

**Symptom.** A file that had become a directory, or a second version of a long name, kept most of 100 unrelated files in the inbox.

**Cause.** The batch stopped at the first store error, and no name was left to try after ENOTDIR or ENAMETOOLONG.

**Fix.** A third, short name directly in the payload's directory is the fallback, also for a key that a store rejects. A batch continues after a file fails, unless the store is unreachable.

**Test.** `TestUnusableNamesGetAFallback`.

**Cost.** None.
