# saturation-7: uploads overflow the send queue of their gateway

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With 900 uploads at 100 Mbit/s, a gateway dropped 130,000 messages, and 7 of 10 expedited uploads of another customer ended with `outcome_unknown`.
- **Cause:** Appends had no window towards a remote leader. Each drop made the router repeat all calls, oldest first, which kept the queue full.
- **Fix:** Calls with bulk data wait in [`rpc.sendWindow`](../retries-and-queries.md) until the send queue is short, and customers take turns. A call that waits there is not repeated. The other customer's slowest upload now takes 1.2 s.
- **Test:** `TestUploadsShareASlowPathAndAreSentOnce`.
- **Cost:** A router sends at most 512 KiB of bulk data to a gateway in each millisecond.
