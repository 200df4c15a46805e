# A shard saves nothing when a gateway fails while its other follower is far behind

Status: open. Two fixes were built, measured and not kept. `status` now reports the state.

Found by a model, in benchmarks.

- **Symptom.** A follower that writes under 2.7 MiB/s is ignored, so its lag has no bound. If another replica then fails, nothing commits until it has caught up. Nothing that was saved is lost.
- **Cause.** A Raft follower acknowledges an entry only after all earlier ones, with their payloads.

The script delays each fsync of one follower by 1 s, uploads 150 MiB, kills the other follower, and allows 10 s for a command. These runs shared a busy machine.

| Build | Upload done at, s | Command saved after, s |
|---|---|---|
| Unchanged | 8 | 80 |
| The follower is never ignored | 72 | 17 |
| It installs a snapshot without the payloads, and repairs them afterwards | Not noted | 25, 26 |

- **Never ignoring the follower** limits every upload and stored download to that disk's 2 MiB/s, which is a third of one pass's downlink. That trades a stall after two faults for lost passes after one, and `TestVerySlowFollowerStopsThrottling` forbids it.
  Any bound on the lag has that cost once it is reached, since the lag grows at the difference of the two rates.
- **A snapshot without payloads** was sent only to the last reachable follower, and taken only by one that had caught up since its start. It waits behind what that follower has already received, up to 24 MiB.
  By reading, it also weakens recovery: the failed gateway is demoted while the leader has the only reachable copy of those payloads. If the leader then loses its disk, its own snapshot waits for them, and no override ends that.
  It cannot help a follower that is behind after a restart, which must catch up before it votes.
- **Reports.** `safe-to-stop` already refused both other gateways in that state, but `status` showed no problem. It now warns with `follower_slow`, before and during the stall (`TestLeaderReportsAFollowerThatWouldStallAFailover`).
