# A former sole voter hid the rollback of the next one

Found by a model tester.

- **Symptom.** After a single gateway was drained onto another, the new one served an old disk, and a cancelled command ran.
- **Cause.** The drained gateway kept sending its last traffic mark, which replaced the new gateway's at the station.
- **Fix.** A gateway distributes a mark only while it is the [sole voter](../sole-voters.md).
- **Test.** `TestFormerSoleVoterDistributesNoMark`.
- **Cost.** None.
