# fourth-3: `status` suggested an override of the gateway that had lost its log

**Found by** a model tester of the storage and link fixes.

**Symptom.** In a cluster that had grown to three gateways, one was down, and the other two restarted, one with a corrupt log. Both waited for the third.
`status` named the emptied gateway for `override-recovery`. In the reproduction that override left the cluster blocked, and one of an empty replica can lose commits.

**Cause.** The wait is required: an empty answer does not prove that the group has not moved, so the remaining log could be old. But each gateway named itself in its advice, whether or not it had a log.
A gateway that waited because all the others had answered without a log reported no `recovery_blocked`.

**Fix.** A gateway without a registry, one with an empty waiting replica, and the remedy of `no_leader` name the gateways that have kept their data first. A gateway with the only log reports `recovery_blocked` and names itself. Recovery is unchanged.

**Test.** `TestGatewayWithoutARegistrySuggestsAnOverrideOfTheOthersFirst` (httpapi), `TestGatewayWithAnEmptyReplicaSuggestsNoOverrideOfItself` (gateway), `TestStatusNamesTheReplicaWithTheOnlyLog` (replication).
On the executables, the cluster resumed with its three saved streams after the third gateway's return, after the suggested override, and after that override with two emptied gateways.

**Cost.** None. The cluster still needs the third gateway or an operator.
