# A restore or reinstallation can undo changes that no station has stored

Status: open. The first three cases below remain, as does the reuse of a lost payload's address, or of IDs beyond those skipped.

**Found by** a model tester of the known bugs, from an entry of the journal.

**Symptom.** Four cases, each after the loss of every gateway's disk: a revocation made while no station was connected is undone; so is one whose only station returns on an old disk; reinstalled gateways serve from their first bootstrap file until a station connects; and after `stop-replay`, a new device got a lost one's ID and address.

**Cause.** The stations hold the only surviving record of changes after the backup, and of the cluster having run.

**Fix.** `stop-replay` skips 4,096 device and account IDs and device addresses, and 256 spacecraft IDs with their prefixes. The audit entry of a finished replay claims only the changes that a station had stored.

The other three cases were not attempted. In the first two, nothing that survives differs from a history without the change, so a fix must either hold every revocation until a station confirms it, or end every restore in a review. For the third, a new cluster would have to refuse traffic until a station has reported.

**Test.** `TestStoppedReplayReusesNoIDOrAddressOfALostDevice`.

**Cost.** Each `stop-replay` uses 3 % of the device addresses.
