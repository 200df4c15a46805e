# files-30: `push ..` installed above its path

Found by a model tester of file transfers.

**Symptom.** `push .. sat:releases/v2/` wrote to `releases/`.

**Cause.** The source's name was `..`.

**Fix.** The name is that of the absolute path.

**Test.** `TestOrdinaryDirectoryIsPushedBelowItsPath`.

**Cost.** None.
