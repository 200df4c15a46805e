# imagery-12: a payload deleted files that a restore had lost

Found by a model tester.

**Symptom.** Two files came down while their payload was off, and the gateways were restored. The agent deleted both on the receipts of the spacecraft.

**Cause.** A confirmation was taken as true for ever.

**Fix.** A removal needs a confirmation of the last minute. A receipt of an earlier agent, or a file that has waited for an hour, needs a [query](../transfer-queries.md).

**Test.** `TestFileIsRemovedOnlyWhileTheGroundHasAllOfIt`, `TestKeptFileThatTheGroundHasLostIsSentAgain`.

**Cost.** Those files are deleted only in a pass.
