# connectors-10: `pull --append` of a directory and a file in it never succeeded

Found by a model tester.

**Symptom.** Each run ended with "files that had arrived have changed on this machine".

**Cause.** A request offers prefixes by remote path, so the agent omitted bytes that only one of the two copies had.

**Fix.** A path that several sources contain is offered no prefix or fingerprint. It therefore comes down whole.

**Test.** `TestAppendingPullOfOverlappingSourcesStoresBoth`.
