# An override did not resume a cluster of two gateways

Found by a model tester.

- **Symptom.** After the override, the survivor had `clock_unset`, or its health check failed for lack of a quorum.
- **Cause.** The override removed the lost voter, but the placements kept it. Cluster time and the quorum check count the placements, and no gateway counts as dead without that quorum.
- **Fix.** A placement of two drops its silent gateway once the other is the only voter, if the cluster would otherwise have no quorum. The gateway is placed again when it returns.
- **Test.** `TestPairLosesAGatewayOnlyIfItsLeaderCommitsAlone`, `TestClockSourcesFollowTheVotersOnlyWithoutALiveMajority`.
- **Cost.** None.
