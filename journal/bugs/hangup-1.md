# hangup-1: a session that ended normally was reported as abandoned

- **Found by:** continuous integration.
- **Symptom:** `TestProxySessionThatEndsLikeSSHIsDelivered` failed: the stream was `delivered` and abandoned. It failed again in 1 of 36 runs of the acceptance tests on a busy machine.
- **Cause:** A session's last 16 KiB in a pass were exempt only after a delivery receipt. The spacecraft defers that commit, so a reply can precede it.
- **Fix:** From command revision 5, a reply byte or the payload's FIN counts too. [logout-3](logout-3.md) and [logout-4](logout-4.md) remain.
- **Test:** `TestSessionWhoseReplyPrecedesItsReceiptIsNotAbandoned` fails without the fix. With receipts delayed by 300 ms in a patched build, the original test failed 20 of 20 runs without it, and 0 of 20 with it.
- **Cost:** None is known.
