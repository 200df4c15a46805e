# files-3: two `receive` commands overwrote each other's files

Found by a model tester of file transfers.

**Symptom.** Two `receive --remove` into one directory stored 5 to 7 of 8 versions, and reported all 8.

**Cause.** The name was checked before the download, and the rename afterwards replaced whatever had appeared.

**Fix.** The file is published with `link`, which fails if the name exists; without hard links, `O_EXCL` reserves the name. The collector then selects the name again.

**Test.** `TestFileThatAppearsDuringADownloadIsKept`.

**Cost.** The loser of a race downloads twice.
