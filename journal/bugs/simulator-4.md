# simulator-4: a reboot of all gateways fails a stream that no spacecraft process has seen

Status: fixed if the ground had a handshake with the new boot before the reboot. Otherwise it is [recheck-1](recheck-1.md), which is open unless most stations keep running. The table predates that fix.

**Found by** the simulator. P1 fails with "the stream was cut without a cause" and `spacecraft_state_lost`, with all bytes in doubt and none received.

| Seed | Commit | Spacecraft | Handshake before the reboot | Now |
|---|---|---|---|---|
| 830142 | 96166867 | Lost its counter | Yes | Passes at that commit with the fix |
| 720511 | 57de7393 | Has no counter | No | Open |
| 710138 | d9b38844 | Lost its counter | No | Open |
| 830108 | 96166867 | Lost its counter | No | Open |
| 1000000840320 | ba909716 with the fix | Lost its counter | No | Open |

**Cause.** The spacecraft restarts, and the ground releases a later stream to the boot that it knew. Only the release time shows that this boot never had it. All gateways then lose power, and the new epoch of cluster time makes the shard forget that time ([passes-1](passes-1.md)). Each seed passes if the shard keeps it.
A counter is no protection if `counter_file` was lost in that restart, since the new boot's ID is then unrelated.

**Fix.** Before it forgets the times, a shard compares each release with the start of the saved boot. Both are of the old epoch. A stream that was released to the previous boot after that start is moved to the saved boot, which needs no time.

**Why the rest stays.** Without that handshake, the start is known only in the new epoch. recheck-1 has the two histories that the gateways cannot tell apart, and the attempt that ran a command twice. The checker has no exemption for it, so new seeds can still fail this way. Six of 11,500 did, and each passes if the shard keeps its release times: 810406, 810732, 1000000810122 and 1000000810484 at fb463ba0, and 813427 and 813968 at a465c7b8.

**Test.** `TestReleaseAfterASavedBootsStartOutlastsAClockEpoch`. `test/knownbugs/passes/reboot_fails_saved_stream.py`, with and without `--lost-counter`, shows what remains.

**Cost.** None measured.
