# A reinstalled first gateway of a grown cluster led alone

Found by a model tester of the operator's tools.

- **Symptom.** After `write-config --offline`, gateway-1 created all groups with itself as the only voter, and the two intact replicas never elected a leader.
- **Cause.** The deployment directory had the placement from before the moves, and a used seed stopped only the seeding of the control group.
- **Fix.** Until its registry is current, a gateway of a cluster that has run creates no group whose known placement omits a registered gateway, even after an override. It stays in recovery, and answers the others.
- **Tests.** `TestGroupIsNotCreatedFromAPlacementThatMayBeOutOfDate`.
- **Cost.** None measured.
