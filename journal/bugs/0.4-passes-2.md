# passes-2: every uplink-only pass repeats the same commands

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Of 60 commands, the first pass delivered 38, and the next two at most one. An expedited file stopped in the same way.
- **Cause:** Commands, expedited bytes and pieces with a report were left out of the table of bytes in flight, as were streams beyond the first 2,048. The estimator had an account of its own.
- **Fix:** The table has every stream, early repeats have a bounded share, and estimates start from the table. See [the design](../uplink-in-flight.md#one-account-for-all-streams).
- **Test:** `TestEachPassOfASequenceCarriesItsVolumeAsEstimated`, `TestSkippedReportPrecedesTheNextPieceOfItsStream`.
- **Cost:** A command that a fade has lost, beyond 1/64 of a pass, waits for idle airtime or a two-way pass.
