# transfer-6: a resumed pull exited 0 without an unreadable file

Status: open. The reported case is fixed; what remains is below.

Found by a model tester of file transfers.

**Cause.** The error came at the end of the reply that was cut.

**Fix.** The agent reads the files before the cursor and reports their errors.

**Test.** `TestResumedPullReportsAnOmittedFile`.

**Cost.** A resumption reads those files again. One that has become readable since is still omitted.
