# jobs-9: a refused run started everywhere

- **Found by:** a model tester.
- **Symptom:** With one spacecraft at its limit of unfinished jobs, a fleet's run exited 3, started, and could not be shown or cancelled.
- **Cause:** The limit applied to the transfers, after the job record had committed the creation.
- **Fix:** A creation or retry checks the limit before its commit, and a committed change may exceed it.
- **Test:** `TestFullSpacecraftRefusesARequestBeforeItsCommit`, `TestCommittedJobReachesASpacecraftThatHasFilledSince`.
- **Cost:** One more read for each creation. Concurrent requests can exceed the limit by their own size.
