# agents-8: a FIFO as input, or an unread stdout, made a command ignore SIGTERM

Found by a model tester of file agents and clients.

**Symptom.** `send` and `push` from a FIFO without a writer, and `send --wait` into a full pipe, still ran 15 s after SIGTERM.

**Cause.** The signal only cancels a context, which interrupts neither `open(2)` nor a write to an inherited pipe.

**Fix.** A stopped command abandons such a call after 2 s, and exits 1.

**Test.** `TestCancellationEndsACommandThatAPipeBlocks`.

**Cost.** One copy of each write of a reply to a pipe. An abandoned `push` can leave a temporary file in the state directory.
