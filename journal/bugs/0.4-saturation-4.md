# saturation-4: API reads overflow the send queue of the leader

- **Found by:** a model tester, on release 0.4.
- **Symptom:** 1,000 reads through a gateway without a replica made the leader drop 250,000 messages. Another customer's reply took up to 26 s.
- **Cause:** A read without `MaxBufferedBytes` counted as small, and bypassed the read window, although its reply is a whole extent.
- **Fix:** Only a probe, whose reply is small, bypasses the window. A read that may wait for a pass probes first, so that it holds no credit meanwhile. API reads are charged to their customer. The other customer's slowest reply now takes 1 s, and nothing is dropped.
- **Test:** `TestAPIReadsOfARemoteLeaderShareItsWindow`.
- **Cost:** Through a gateway without a replica, over 16 KiB that the reader did not know to have arrived take one more round trip.
