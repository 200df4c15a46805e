# outbox2-2: an unnamed part that has left the inbox counts as present

Found by a model tester.

**Symptom.** The agent deleted an 80 MiB file whose first part had been cancelled in the inbox, behind a NAT that changes source ports.
With UDP port 7070 blocked, it did so after that part had expired during 31 days in which the payload's clock stood still.

**Cause.** The ground could not look up an [unnamed stream](0.4-files2-2.md). It inferred its presence from the generation, and from an age that the agent measured.

**Fix.** The inference is deleted: a stream without a key is missing. An agent whose spacecraft names no stream has the ground put the key [in each confirmation](../transfer-queries.md#streams-that-the-spacecraft-does-not-name).

**Test.** `TestPartThatTheSpacecraftHasNotNamedIsSentAgainAfterItsLoss`, `TestKeysAreRequestedAgainAfterARestore`, `TestConfirmationHasTheKeyFromAKeyRequestUntilAReportOfRelease04`, `TestPartWithoutAKeyIsMissing`.

**Cost.** The leader now sends the FIN of every inbox stream, which is one more commit for each. A stream that ends before the payload's first request is applied comes down twice if it needs a query.
