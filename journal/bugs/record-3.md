# A refused retry was delivered by its delayed first attempt

- **Found by:** a model tester of client records.
- **Symptom:** The client's repeat got 507, and the payload later got the whole command.
- **Cause:** A refusal left no trace in the stream.
- **Fix:** A stream records when a retry or a change of priority was last refused, and a request that a gateway had received before then has no effect. A paused gateway reads its clock too late, and relies on the client's cancellation of the request instead.
- **Test:** `TestRetryThatWasRequestedBeforeARefusalHasNoEffect`.
- **Cost:** One stored field. A request that overlaps another's refusal gets 503.
