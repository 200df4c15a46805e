# files-15: a failed push disabled an earlier deletion

Found by a model tester of file transfers.

**Symptom.** `file delete -r` ended `completed` and deleted nothing, after a later push to the path had failed.

**Cause.** The agent raised the path's version before the change, and kept it after a failure.

**Fix.** A push or deletion that fails restores the version, and a directory push those of the files that it did not install.

**Test.** `TestFailedJobSupersedesNothing`.

**Cost.** None.
