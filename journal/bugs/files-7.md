# files-7: a superseded directory was reported installed

Found by a model tester of file transfers.

**Symptom.** Release 1 arrived after release 2, installed nothing, ended `installed` and ran its command.

**Cause.** The agent skipped superseded files silently.

**Fix.** If a skipped path lacks the push's content, the agent installs the other files, sends no command and reports `superseded`.

**Test.** `TestSupersededDirectorySendsNoCommand`. `TestRetryDoesNotUndoLaterDirectoryJobs` required the false `installed`, and now requires `superseded`.

**Cost.** It needs the new agent.
