# replay-1: commands that 81ebc0d had logged were replayed with another effect

- **Found by:** a model reviewer, who replayed the simulator's logs of earlier commits.
- **Symptom:** 643,000 commands of 81ebc0d were replayed in batches of 50, and the state after each batch was compared with the writer's snapshot. Reasons, bytes in doubt, deadlines and cuts differed, and some streams kept extents that the writer had freed. Replicas start from different checkpoints, so they could diverge at an upgrade. That was not shown with separate processes. 621,300 commands of 73b1aa6 showed no difference.
- **Cause:** 81ebc0d already logged revision 2. Later fixes changed the effect of that revision, since no release had it.
- **Fix:** Those changes apply from revision 3. Both replays now show no difference. The changes that the replay did not expose, such as those to retries, jobs and overrides, were found by reading the diff.
- **Test:** `TestLoggedCommandsOfRevision2KeepTheirEffect` replays the smallest batch for each field that differed. To record batches, wrap `Machine.ApplyInto` at the earlier commit, and run `TestSeeds`. With separate processes, an upgrade from either commit after SIGKILL delivered 15 of 15 commands in 15 connections.
- **Cost:** Gateways of 81ebc0d must all be stopped for the upgrade, like those of 73b1aa6.
