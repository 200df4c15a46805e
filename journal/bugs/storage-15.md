# A returning gateway needed space for the old and the new backlog

Found by a model tester of storage.

- **Symptom.** It filled its 700 MiB although the backlog never exceeded 380 MiB, and did not recover.
- **Cause.** Obsolete payloads were freed only when the snapshot was installed, after all new ones were pulled.
- **Fix.** Pulling stops under 4 free segments. The replica then frees the applied payloads that the snapshot does not list. It keeps its vote and log position, and cannot be elected without the entries that freed them.
- **Tests.** `TestReturningReplicaFreesTheOldBacklogToStoreTheNewOne`.
- **Cost.** If `override-recovery` makes such a replica the leader, its streams lack the bytes that the lost gateways had freed.
