# A shard that was still on one gateway served an old or empty disk

Found by a model tester.

- **Symptom.** During growth from one gateway to three, a cancelled command ran, and saved streams vanished without an event.
- **Cause.** The check for a rollback applied only while the control group was placed on one gateway. That group grows first.
- **Fix.** The control group [witnesses the commits of sole voters](../sole-voters.md). A sole voter whose log lacks those, or a commit that its learner has, waits for an override with `gateway_rolled_back`.
- **Test.** `TestSoleVoterLeadsOnlyWithItsWitnessedCommits`, `TestSoleVoterDoesNotContinueFromItsLearnersLog`, `TestStartingGatewayLearnsTheSoleCommitsOnlyFromAConfirmedLog`.
- **Cost.** A field in the control command and snapshot, which 0.4 cannot read. Such a shard starts one control commit later, and not without a control leader.
