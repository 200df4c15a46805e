# pages-1: a restore revived a revoked device although a `generation` file showed the revocation

**Found by** a model tester of the documentation. A gap in the fix of old-10.

**Symptom.** With files that differed between the gateways, access resumed by itself, and the revoked device's command ran.

**Cause.** A gateway reported its file's version only with a station's log. The first submission of the last log ended the restore, so one gateway's file decided.

**Fix.** The restored registry lists `AwaitedGateways`. Each gateway reports its version by itself, and the replay ends only when all have.

**Test.** `TestRestoreWaitsForTheReportOfEveryGateway`, `TestGatewayRepeatsItsReportOnlyWhileItIsAwaited`.

**Cost.** A restore with a gateway that never starts needs `stop-replay`. A new field in the registry, and one in `RecoveryStep`.
