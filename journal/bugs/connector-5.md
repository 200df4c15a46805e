# connector-5: a successful directory pull left hidden files

**Found by** a model tester of the file connectors.

**Symptom.** `.passvpn-unfinished-*` stayed if the directory's parent was renamed during the pull. Temporary files stayed after SIGKILL and a repeat, which is [killed-pull-leftovers](killed-pull-leftovers.md).

**Cause.** `runPull` removed the marker only by its path.

**Fix.** It also removes it through the open parent directory.

**Test.** `TestLinuxPullRemovesItsMarkerFromARenamedDirectory`. On real processes, neither trigger leaves a file.

**Cost.** None.
