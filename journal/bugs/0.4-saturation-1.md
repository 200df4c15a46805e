# saturation-1: waiting uploads flood the log

- **Found by:** a model tester, on release 0.4.
- **Symptom:** 4,000 uploads at 100 Mbit/s between gateways stopped their shard for all customers, until 145 s after they had ended, and the leader reached 4.9 GiB.
- **Cause:** Each second, the leader proposed 8 KiB of every waiting upload, outside any window, and again while that piece was uncommitted. The body was then logged whole.
- **Fix:** An upload has one piece at a time, which waits for a second [window](../retries-and-queries.md) on the same budget. A body is logged without the bytes that are saved. In the same case, a command after the load is saved at once, 323 MB are saved instead of 200, and the leader has 1.4 GiB.
- **Test:** `TestWaitingUploadsLogEachByteOnceAndWithinTheWindow`.
- **Cost:** With more waiting uploads than the shard commits pieces in a second, each gets its ACK less often, and a zero window after 8 s.
