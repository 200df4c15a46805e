# parity-6: consecutive uplink-only passes delivered every byte of an upload, but not its FIN

Closed by [the table of bytes in flight](../uplink-in-flight.md). The rest of this page predates that.

Status: open. **Found by** a model tester of the fix of [streams-2](streams-2.md).

**Symptom.** An upload was finished during the first pass, and the second was staged afterwards. Behind a bulk backlog, its FIN waited for a two-way pass.

**Cause.** Each spool had the report with the stream's end only once. The first had it beyond what it transmitted, and the second with the opening, which it skipped.

**Failed attempt.** In a spool, the last segment of a finished stream always had the report. The FIN arrived, but after a fade that report failed a saved upload ([shifts-1](shifts-1.md)), which is worse, so it was undone.

**Test.** `test/knownbugs/one_way_continuation.py fin`, an expected failure.
