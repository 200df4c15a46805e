# A gateway that returned to its former data directory lost commits

Found by a model tester, in the fix of [limit-1](0.4-limit-1.md). Release 0.4 does not have it.

- **Symptom.** A gateway moved to a copy of its directory. Later it started on the former one, while one peer was silent and the other lagged. A saved stream was gone for good, and `status` had no problem.
- **Cause.** The former directory still matched its own witness. Nothing on the machine showed that the gateway had acknowledged entries since.
- **Fix.** The peers [remember the ID of each gateway's latest witness](../local-witness.md#a-stale-witness), and a gateway discards an earlier one.
- **Test.** `TestWitnessOfAFormerMachineConfirmsNothing`.
- **Cost.** A field in recovery's query and two in its answer, which 0.4 skips. The witness does not count beside an answer of 0.4.
