# A follower that was full of live payloads needed an operator

Found by a model, by reading the code.

- **Symptom.** Not run on the real system. The follower stopped in all of its groups.
- **Cause.** Its write waited for space, ahead of the commands that would free some.
- **Fix.** It refuses payloads before the disk is full, keeps serving its other groups, and catches up once the backlog fits (storage-15). With a spare gateway, its replicas move after `dead_gateway_timeout_s`. While the backlog is larger than its disk, the group has two current replicas, which `status` and `safe-to-stop` report.
- **Tests.** `TestFollowerThatIsFullOfLivePayloadsRecoversOnceTheyAreFreed`.
- **Cost.** Its leaders offer it a snapshot about every 5 s meanwhile.
