# `safe-to-stop` trusted a gateway that had just returned empty

Found by a model tester of the operator's tools.

- **Symptom.** For about 0.2 s after a quick restart on an empty disk it exited 0, and the stop then cost the quorum.
- **Cause.** The leader used the earlier process's log position and last heartbeat.
- **Fix.** A member lags from the close of its connection until its current process reports a complete replica.
- **Tests.** `TestMemberThatReturnsEmptyIsLaggingFromItsCrashOn`.
- **Cost.** None.
