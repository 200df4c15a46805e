# volume-3: abandoned scans accumulate, and a repeated key is delivered twice

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Dashboards on a quiet spacecraft's page left scans of the history running. Another customer's repeats of `transient:` keys then opened second streams, 32 of 48.
- **Cause:** The scan decoded all events of the customer, was neither queued nor cancelled, and held the lock of the table. The lookup of a transient key took 250 ms without an answer for "no such key".
- **Fix:** The scan intersects the indexes of the customer and of the spacecraft, waits in the customer's `ScanQueue`, and ends with its call, as every read of the history now does. Reads share the lock. The timeout is deleted: a transient key is looked up like a durable one. That alone made every open wait while a busy shard indexed its new batches: beside 1,600 finished streams a second, the slowest 1 % of another customer's sends took 3.9 s instead of 0.8. So the leader remembers the keys of the batches that it has archived and not yet indexed, and only those keys wait. In one more pair of runs, on a much busier machine, both releases then took 1.7 s.
- **Test:** `TestLatestEventsOfAQuietSpacecraftReadFewRows`, `TestEventQueriesWaitForTheirTurnAndEndWithTheirCaller`, `TestOnlyTheKeysOfAnUnindexedBatchWaitForIt`, and `TestTransientKeyIsNotTakenForNewWhileTheIndexIsIncomplete`, which replaces a case that expected the second stream.
- **Cost:** While a leader rebuilds its history index, every send through the API to that shard waits, and is refused after 30 s. TCP connections do not wait.
