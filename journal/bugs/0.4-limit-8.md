# Reinstalled gateways acted as a new cluster

Found by a model tester.

- **Symptom.** Reinstalled from the deployment directory while the station was down, the gateways accepted a revoked device, and acknowledged bytes that the restore lost.
- **Cause.** With the first bootstrap files, reinstalled gateways are, file for file, a new cluster. Only the stations and the operator know the difference.
- **Fix.** A first start admits nobody until a read quorum of stations has reported no earlier start, or an operator has confirmed it with the recovery key. `cluster init` counts as that confirmation for an hour, and a file without its time does not.
  The first `cluster backup` beside the directory, or any command that updates it from the running cluster, also replaces the first files there.
  The first `fleet` or `plan` command with a profile of that directory marks its files as used, which ends the hour. An installation that follows the manual runs one before any traffic or revocation.
- **Still open.** A reinstallation within that hour from a copy that is older than the mark, or after only other profiles or the HTTP API were used.
- **Tests.** `TestGatewaysReinstalledFromAnOldBootstrapFileAdmitNobody`, `TestGatewaysReinstalledFromTheDeploymentDirectoryRefuseARevokedDevice`, `TestStationOrOperatorConfirmsALateFirstStart` and `TestGatewaysReinstalledAfterABackupStartNoClusterWithoutAStation`.
  `TestGatewaysReinstalledFromAFreshCopyOfTheFirstBootstrapFileRefuseARevokedDevice` shows the open case, and is expected to fail.
- **Cost.** A field in the first bootstrap file, which a gateway of 0.4 refuses. A late first start without stations needs one command. The first backup, and the first `fleet` or `plan` command, write to the deployment directory.

## Why the rest stays open

Take two histories, both within the hour and with no station running. In the first, new gateways start, and a device sends. Release 0.4 accepts that, and scripts rely on it.
In the second, the cluster has run and revoked the device, the gateways are reinstalled from a copy, and the device sends. The gateways have the same files, clocks and messages in both, so they accept both or neither.

| Option | Why not |
|---|---|
| Ask the stations briefly | It changes nothing while they are down. A running one redials within 0.2 s, and no traffic passes it before its report |
| The gateway marks its own file | It has `generation_file` for that, and a reinstallation replaces both |
| An operator's first request confirms the start | That operator, or a monitor, also calls the reinstalled gateways |
| Confirm no revocation until the hour has passed | Safe for revocations, but each would block for up to an hour |
| No hour at all | It closes the bug, by refusing the first history. Each program that uses new gateways before their stations would wait until someone runs `cluster resume-access` |

A model tester who wrote none of this agrees that no rule separates the two histories. But that shows a trade-off, and not that no fix exists: "no hour at all" is safe.
An installation by the manual starts its stations in the same step as its gateways, and a directory of 0.4 already starts that way. Only a first start without half of its stations would need the extra command.

It was not adopted. Every program that follows the manual of 0.4, and uses new gateways before half of their stations, would stop working. The bug needs all gateways reinstalled within that hour, from an unmarked file, with no station up.
