# scale-4: a gateway's memory followed its backlog of messages

Found by a model tester, with four fleets on three gateways.

**Symptom.** Received messages were 240 to 410 MB of the live heap, and the peak RSS was 8 to 12.5 GiB.

**Cause.** Most of those messages were downlink segments that waited for their clients. Their budget counted a segment's length, but a segment keeps its whole message in memory. The RSS is five times the live heap, up to the memory limit, which was 16 GiB.

**Fix.** The budget counts whole messages, and follows the memory limit. `direct_downlink_memory_bytes` shows its use. The messages are reused, and were a third of the garbage.

**Test.** `TestSegmentIsChargedForItsWholeMessage`. At that size, with the documented 2.75 GiB as the limit, [one drained run](../time-budget.md#four-fleets-on-three) kept every promise, and its peak RSS was 2.79 GiB.
