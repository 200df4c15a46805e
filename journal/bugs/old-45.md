# old-45: an engineer could replace a colleague's upload

Found by a model tester of the known bugs.

**Symptom.** A colleague's attempt got 200 and cancelled the owner's stream, although a cancellation got 403.

**Cause.** Attempts had no check of the sender.

**Fix.** Only the sender or an administrator may replace a running upload, or change a job's content. A colleague can still retry the same content.

**Test.** `TestColleagueCannotReplaceAnUpload`.

**Cost.** A colleague's equal `push` fails while the sender's upload is unfinished.
