# Reinstalled gateways acted as a new cluster

Found by a model tester.

- **Symptom.** Reinstalled from the deployment directory while the station was down, the gateways accepted a revoked device, and acknowledged bytes that the restore lost.
- **Cause.** The directory kept the first bootstrap files until a gateway was added. With those, reinstalled gateways are, file for file, a new cluster.
- **Fix.** The first `cluster backup` beside the directory, or any command that updates it from the running cluster, replaces them with files that start no cluster. Copies that were taken earlier still start one.
- **Rejected.** A first start that waits for half of the stations would cover those too. But gateways could then queue nothing before the first station is installed, which works today, and on which most tests of storage faults rely.
- **Test.** `TestGatewaysReinstalledAfterABackupStartNoClusterWithoutAStation`. `TestGatewaysReinstalledFromTheFirstBootstrapFileRefuseARevokedDevice` shows the open case, and is expected to fail.
- **Cost.** The first backup writes to the deployment directory.
