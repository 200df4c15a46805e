# transfer-6: a resumed pull exited 0 without an unreadable file

Found by a model tester of file transfers.

**Cause.** The error came at the end of the reply that was cut.

**Fix.** Each entry after an omitted file carries its error, which the client records with its cursor and reports at the end, even if the file has become readable or has gone. For earlier clients, the agent also reads the files before the cursor.

**Test.** `TestResumedPullReportsAnOmittedFile`, `TestResumedPullReportsAnOmissionOfTheCutReply`.

**Cost.** A resumption reads the skipped files again.
