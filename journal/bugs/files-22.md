# files-22: `--base` was ignored after a dry run

Found by a model tester of file transfers.

**Symptom.** A push with `--base` sent 4 MB in place of 635 bytes.

**Cause.** Deltas from a signature and from a copy had one name in the cache.

**Fix.** They have different names.

**Test.** `TestShortestKnownBaseIsUsed`.

**Cost.** None.
