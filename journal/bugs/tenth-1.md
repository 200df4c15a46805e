# tenth-1: an override of two of four control voters left cluster time unset

- **Found by:** a model tester of the fix of [keeper-2](keeper-2.md).
- **Symptom:** The control group elected a leader, but `clock_unset` stayed, and sends and registry changes hung until the missing gateways returned. It showed in 3 of 3 runs, and also before that fix.
- **Cause:** `forceRemoval` changes only Raft's voters. Cluster time starts with a majority of the control group's placement, and no placement changed without cluster time. By the code, a learner or a demoted voter causes the same gap without an override.
- **Fix:** A control leader without cluster time, whose placement has no live majority, drops the silent gateways that do not vote from it, and adds the live ones that do. At least three stay, so no single wall clock sets the time.
- **Rejected:** Taking the clock's sources from Raft. Gateways outside the control group and the quorum check know only the placement.
- **Tests:** `TestOverrideOfTwoOfFourControlGatewaysSetsClusterTime`, on the executables, and `TestClockSourcesFollowTheVotersOnlyWithoutALiveMajority`.
- **Cost:** If a dropped gateway is placed again, its control replica is rebuilt.
