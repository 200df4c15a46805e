# parity-6: consecutive uplink-only passes delivered every byte of an upload, but not its FIN

Status: fixed. **Found by** a model tester of the fix of [streams-2](streams-2.md).

**Symptom.** An upload was finished during the first pass, and the second was staged afterwards. Behind a bulk backlog, its FIN waited for a two-way pass.

**Cause.** Each spool had the report with the stream's end only once. The first had it beyond what it transmitted, and the second with the opening, which it skipped.

**Fix.** In a spool, the last segment of a finished stream always has the report.

**Test.** `TestContinuedUplinkOnlyUploadDeliversItsEnd`. With separate processes, the payload gets the FIN in the second pass.

**Cost.** One more report for each finished upload of several segments, also in two-way passes.
