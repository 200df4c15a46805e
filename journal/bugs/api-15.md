# api-15: `send --wait` exited 1 for an expired stream, without its reply

**Found by** a model tester of the API. It printed none of 192,000 reply bytes that had arrived while it waited.

**Cause.** It read nothing until the outcome, when the reply had expired too, and then reported that error instead of the outcome.

**Fix.** It reads while it waits, and the outcome decides the exit code.

**Test.** `TestSendPrintsTheReplyBeforeTheOutcome` (cli).

**Cost.** A waiting `send` holds two requests instead of one.
