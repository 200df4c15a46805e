# jobs-8: the retry of a revoked device's stream lost its bytes

Found by a model tester, as a lead.

**Symptom.** The retry succeeded and was cancelled at once, and the failed stream's bytes could no longer be read.

**Cause.** The retry took over the bytes together with the revoked device.

**Fix.** The shard's leader refuses that retry as a conflict.

**Test.** `TestStreamOfARevokedDeviceIsNotRetried`.

**Cost.** None. `stream read --undelivered` has the bytes.
