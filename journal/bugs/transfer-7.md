# transfer-7: deleting a pushed directory freed no space

Found by a model tester of file transfers.

**Cause.** The fix of files-35 hard-linked the large files of a directory as bases.

**Fix.** That half of the fix is undone.

**Test.** `TestFilesOfADirectoryAreNotBases`.

**Cost.** That case of files-35 needed another fix.
