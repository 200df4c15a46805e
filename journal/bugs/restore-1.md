# restore-1: a station or gateway that never starts keeps a restored cluster suspended

Status: open. No fix keeps the other promises.

Found by a model tester of restores, by reading.

- **Symptom.** With one of two stations stopped, every credential is refused after a restore, and the other station carries nothing, until `stop-replay` and `resume-access`.
- **Cause.** The restore waits for every station's change log and every gateway's `generation_file`.
- **Why it stays.** Consider two histories: no change followed the backup, or a revocation did, and only the silent node stored it. All other nodes are in the same state in both.
  A cluster that resumes in the first also admits the revoked device in the second. A revocation cannot wait for all stations either, or one dead station would block it.
