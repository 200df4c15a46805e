# A returning gateway never caught up on a slow path or disk

Found by a model tester of storage.

- **Symptom.** With 288 MiB in 24 shards and a link of 50 Mbit/s, no shard was rebuilt after 199 s and 1,157 MiB.
- **Cause.** Each repeated pull sent its part again, outside the peer's window, and a timeout discarded all pulled payloads. On a slow disk, the leader timed out and the pending writes were pulled again. Repair copies were repeated in the same way.
- **Fix.** Parts wait in the group's queue of appends, under the window. A part or a repair copy in transit is not sent again. Both ends show that they are waiting, so only silence times out, and pulled payloads outlive that. Appends that a probe, a reset or a snapshot replaces leave the queue. The new test also found that a snapshot was offered for ever if the leader had trimmed its log beyond it; it is now replaced.
- **Tests.** `TestRebuildOfManyGroupsWastesLittleOfASlowPath`, `TestRepairOnASlowPathSendsEachCopyOnce`.
- **Cost.** A field in the pull message. A restart of the receiver still discards the payloads of unfinished snapshots.
