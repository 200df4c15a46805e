# saturation-2: concurrent pushes fail with "no reachable leader"

- **Found by:** a model tester, on release 0.4.
- **Symptom:** 19 to 29 of 30 pushes failed at 15 Mbit/s between gateways, while their shard committed.
- **Cause:** A chunk that waited 5 s for its turn timed out, was dropped after it had crossed the network, and was sent again to the end of the queue.
- **Fix:** A call with bulk data times out only while its gateway and the leader do not hear each other. All 30 pushes now succeed in about 70 s.
- **Test:** `TestUploadsShareASlowPathAndAreSentOnce`.
- **Cost:** A push waited for as long as a reachable leader did not commit, until [queries-2](0.4-queries-2.md).
