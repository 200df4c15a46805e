# A restore or reinstallation can undo changes that no station has stored

Status: closed, as a limit of [a quorum of stations](../station-quorum.md#second-reading). Before that, it was open. The first three cases below remain if every gateway's `generation_file` is lost too, as does the reuse of a lost payload's address, or of IDs beyond those skipped.

**Found by** a model tester of the known bugs, from an entry of the journal.

**Symptom.** Four cases, each after the loss of every gateway's disk: a revocation made while no station was connected is undone; so is one whose only station returns on an old disk; reinstalled gateways serve from their first bootstrap file until a station connects; and after `stop-replay`, a new device got a lost one's ID and address.

**Cause.** The stations hold the only surviving record of changes after the backup, and of the cluster having run.

**Fix.** `stop-replay` skips 4,096 device and account IDs and device addresses, and 256 spacecraft IDs with their prefixes. The audit entry of a finished replay claims only the changes that a station had stored.

`generation_file` also has the version of the last logged change. A replay that does not reach it stays incomplete, so the first two cases end in a review.

Without that file, nothing that survives differs from a history without the change, so only a review after every restore could help. Reinstalled gateways are, file for file, a new cluster, which must accept traffic before its first station is installed.

**Test.** `TestStoppedReplayReusesNoIDOrAddressOfALostDevice`, `TestRestoreWaitsForAChangeThatOnlyAGatewayHasSeen`, `TestLastChangeVersionIsSavedAndOutlivesARestore`.

**Cost.** Each `stop-replay` uses 3 % of the device addresses. Each gateway writes `generation_file` after each logged change.
