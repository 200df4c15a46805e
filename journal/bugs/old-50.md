# old-50: an HTTPS connection never changes its key

Status: open.

- **Found by:** model reviewers, by reading.
- **Symptom:** With in-process peers, one key encrypted 389 GB.
- **Cause:** Go's crypto/tls has no call that starts a key update.
- **Fix:** None. Closing a connection at the limit was rejected without a trial.
- **Test:** The expected failure `TestConnectionEndsOrChangesItsKeyAtTheCipherLimit`.
- **Cost:** Closing it would interrupt the uploads on it, and one without an idempotency key ends `truncated`.

The same review found [preload-2](preload-2.md), [broadcast-1](broadcast-1.md) and [initiation-1](initiation-1.md), which are open, and [migration-1](migration-1.md), which is fixed.
