# jobs-6: a repeated pull behind a backlog exited 0 with old content

Found by a model tester of file transfers and clients.

**Symptom.** After 10 s behind a push, `pull` stored the reply to its interrupted run, which the payload had since replaced.

**Cause.** A busy uplink was taken for a silent spacecraft. An expired revalidation also stored the old reply.

**Fix.** The earlier reply is used only if the spacecraft has no route that answers. An expired request is reported as such, and the earlier reply stays in the partial file.

**Test.** `TestRepeatedPullBehindABacklogDoesNotStoreOldContent`.

**Cost.** The pull waits for the backlog, if need be until the next pass.
