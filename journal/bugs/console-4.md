# console-4: a merge without effect dropped a stated horizon

Found by a model tester of the operator's tools.

**Symptom.** With a stated horizon before the end of the last contact, every merge created a version, so `plan rollback` no longer undid the last real change.

**Cause.** `computeDefaultHorizon` raised the horizon to the end of the kept contacts too.

**Fix.** Only a new or extended contact beyond the horizon replaces it.

**Test.** Two cases of `TestHorizonBelongsToEachSpacecraft`. On real processes, that merge now creates no version.

**Cost.** None.
