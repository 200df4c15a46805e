# stress-12: bursts passed the count limits

**Found by** a model tester of full queues. 17,079 datagrams waited, and a payload opened 2,096 streams.

**Cause.** The checks read only applied state.

**Fix.** They count the proposals in flight, as do the bytes of datagrams.

**Test.** `TestBurstOfDatagramsStopsAtTheLimit`, `TestBurstOfOpensStopsAtTheStreamLimit` (shard).

**Cost.** None.
