# Reinstalled gateways acted as a new cluster

Found by a model tester.

- **Symptom.** Reinstalled from the deployment directory while the station was down, the gateways accepted a revoked device, and acknowledged bytes that the restore lost.
- **Cause.** With the first bootstrap files, reinstalled gateways are, file for file, a new cluster. Only the stations and the operator know the difference.
- **Fix.** A first start admits nobody until a read quorum of stations has reported no earlier start, or an operator has confirmed it with the recovery key. `cluster init` counts as that confirmation for an hour, and a file without its time does not.
  The first `cluster backup` beside the directory, or any command that updates it from the running cluster, also replaces the first files there.
- **Still open.** A cluster that is created, used, lost and reinstalled within that hour. Without the hour it would be closed, but each script that creates gateways and queues traffic without a station, which 0.4 allows, would need one more command.
- **Tests.** `TestGatewaysReinstalledFromAnOldBootstrapFileAdmitNobody`, `TestStationOrOperatorConfirmsALateFirstStart` and `TestGatewaysReinstalledAfterABackupStartNoClusterWithoutAStation`.
  `TestGatewaysReinstalledWithinAnHourOfTheirCreationRefuseARevokedDevice` shows the open case, and is expected to fail.
- **Cost.** A field in the first bootstrap file, which a gateway of 0.4 refuses. A late first start without stations needs one command. The first backup writes to the deployment directory.
