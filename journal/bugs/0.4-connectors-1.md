# connectors-1: `pull` exited 0 after one file had overwritten another

Found by a model tester.

**Symptom.** On exFAT through FUSE, `band_R.raw` and `band_r.raw` became one file.

**Cause.** The guard compared inode numbers, and that file system gives each spelling its own. It also grouped names only by lower case.

**Fix.** The guard asks the file system: it creates one name in a temporary directory, and looks up the other. Its groups also fold normalization and trailing dots.

**Test.** `TestNamesCollideOnlyWhereTheFileSystemEquatesThem`.
