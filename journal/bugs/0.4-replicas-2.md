# `safe-to-stop` accepted the only relay between two gateways

Found by a model tester.

- **Symptom.** The command exited 0, and the stop left the cluster without a quorum.
- **Cause.** A relayed peer counted as reachable, and a gateway without a report as healthy.
- **Fix.** Only direct paths count, and a member without a report is lagging.
- **Test.** `TestRelayedPathAndMissingReportMakeAStopUnsafe`.
- **Cost.** None.
