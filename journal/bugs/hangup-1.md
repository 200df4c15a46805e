# hangup-1: a session that ended normally was reported as abandoned, or truncated

Status: fixed, with the limits below.

- **Found by:** continuous integration. The second cause was found by reading.
- **Symptom:** `TestProxySessionThatEndsLikeSSHIsDelivered` failed once: the stream was `delivered` and abandoned.
- **Cause 1:** A session's last 16 KiB in a pass were exempt only after a delivery receipt. The spacecraft defers that commit, so a reply can precede it.
- **Fix 1:** From command revision 5, a reply byte or the payload's FIN counts too. `send`, `connect` and `Relay` share this rule.
- **Cause 2:** `proxy` stopped 1 s after SIGHUP, and `Relay` 1 s after a failed write, even if the input was complete. A failover then dropped the last bytes and the FIN.
- **Fix 2:** If the input has ended, both wait for the upload for up to `RetryTimeout` (30 s).
- **Tests:** `TestSessionWhoseReplyPrecedesItsReceiptIsNotAbandoned`, `TestRelaySavesACompleteSourceAfterItsDestinationFails` and `TestProxySavesItsFINAfterAHangUpInAnOutage` fail without the fixes.
  With receipts delayed by 300 ms in a patched build, the original test failed 20 of 20 runs without fix 1, and 0 of 20 with it.
- **Failed attempt:** CPU contention alone gave no failure in 48 runs.
- **Cost:** In an outage, `proxy` can outlive ssh by 30 s more.
- **Limits, by reading:** The ground still reports `abandoned` out of contact, or if over 16 KiB lack a receipt, which may only be late.
  The FIN is still not saved if the outage exceeds `RetryTimeout`, or if the input's end is not seen within the first second.
