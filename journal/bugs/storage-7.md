# A returning gateway never caught up on a slow path or disk

Found by a model tester of storage.

- **Symptom.** With 288 MiB in 24 shards and a link of 50 Mbit/s, no shard was rebuilt after 199 s and 1,157 MiB.
- **Cause.** Each repeated pull sent its part again, outside the peer's window, and a timeout discarded all pulled payloads. On a slow disk, the leader timed out and the pending writes were pulled again. Repair copies were repeated in the same way.
- **Fix.** Parts wait in the group's queue of appends, under the window. A part or a repair copy in transit is not sent again. Both ends show that they are waiting, so only silence times out, and pulled payloads outlive that. Appends that a probe, a reset or a snapshot replaces leave the queue. The new test also found that a snapshot was offered for ever if the leader had trimmed its log beyond it; it is now replaced.
- **Tests.** `TestRebuildOfManyGroupsWastesLittleOfASlowPath`, `TestRepairOnASlowPathSendsEachCopyOnce`.
- **Cost.** A field in the pull message. A restart of the receiver still discards the payloads of unfinished snapshots.

## The slow disk passed only by its seed

The test was right. Of 37.7 MB of backlog, 45.7 MB were sent, and 46.9 to 47.8 MB with a slow disk (4 seeds), against a limit of 47.2 MB. The guess was repeated parts, but there were none.
2.6 MB were appends that a snapshot replaced, in every run. 5.0 to 7.1 MB were answers: until its log is current, each replica asked each peer ten times a second, and a slow disk prolongs that.
A replica with a download now asks once a second. The limit is unchanged, and each case runs with a second seed, of which the slow disk failed before.
