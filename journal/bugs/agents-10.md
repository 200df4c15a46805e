# agents-10: after an uplink-only pass, a repeated pull stored old content without a notice

Found by a model tester of the file agent and the clients.

**Symptom.** The agent had answered the first request on board. The repeat exited 0 with that content, without `requested_at` or a confirmation.

**Cause.** A reply counted as earlier only once the spacecraft had reported bytes.

**Fix.** It counts as earlier unless its request is still `queued`, so that no station has had it.

**Test.** `TestReplyToATransmittedRequestIsEarlier`.

**Cost.** The repeat of a request that was only staged also asks for a confirmation: one round trip, or with an agent of 73b1aa6 a second downlink of a directory.
