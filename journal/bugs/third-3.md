# third-3: more commands ignored SIGTERM on a blocked pipe

Found by a model tester of the clients' fixes.

**Symptom.** With a full pipe, `proxy`, `events --follow --json` and `stream read 2>&1` still ran 12 s after SIGTERM.

**Cause.** The fix of agents-8 covered only replies and results on stdout.

**Fix.** The same guard now covers notices and errors on stderr, `proxy`, `events --follow`, `receive --follow`, CSV output, the SSH configuration and the webhook's log.

**Test.** `TestCancellationEndsACommandWhoseStdoutAndStderrAreFull`. The three real commands now exit after 2.0 to 4.1 s, and `proxy` still gives a slow reader every byte.

**Cost.** One copy and one goroutine for each such write to a pipe. A stopped command's error message is lost if stderr stays blocked for 2 s.
