# passes-4: after a correction of cluster time, devices ignore the gateways' handshakes

**Found by** a model tester of the link. A stock client got nothing after the correction, and after each later takeover, until it sent traffic itself.

**Cause.** Initiations were stamped with cluster time, and a WireGuard peer ignores a stamp below its last one.

**Fix.** Each gateway stores a bound two minutes ahead of its stamps. When it starts in another epoch of cluster time, that bound becomes the floor, which the clock's probes spread among the gateways. A stamp is cluster time, or the floor plus 1/1024 of the epoch's age if that is more, so cluster time catches up. Rejected by reasoning: a committed bound makes an idle control group write all the time, and a counter in the stamp's high bits is lost by a restore.

**Test.** `TestTimestampsIncreaseAcrossCorrectionsAndGateways`, `TestEpochChangesOnlyWhenTimeComesFromWallClocks`. The tester's script saw nothing within 30 s before the fix, and delays of at most 1.1 s after it. Its stall of `connect` did not recur in 9 runs before the fix or 9 after it.

**Cost.** Each gateway rewrites `time` once a minute. The floor is lost if every gateway loses its disk.
