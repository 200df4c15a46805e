# stress-10: printed replies used up the stream limit

**Found by** a model tester of full queues. With `stream_limit` 100, the 101st sequential `send --wait` was refused, with a retry time 1 s ahead.

**Cause.** A reply of up to 1 MiB stays for `stream read`, and its stream stays in memory until its deadline.

**Fix.** A stream reports `is_near_stream_limit` from half of its customer's limit. `send --wait` then frees the reply that it has printed and synced. The gateways evict nothing. Without an uplink backlog, the retry time is 10 minutes.

**Test.** `TestPrintedReplyIsFreedOnlyNearTheStreamLimit` (cli).

**Cost.** Beyond that half, `stream read` cannot print such a reply again. The reply to a send with an idempotency key, or to a client of 73b1aa6, still counts until it is released or expires.
