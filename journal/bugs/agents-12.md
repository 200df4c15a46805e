# agents-12: a reply that did not fit failed every repeat of its pull

Found by a model tester of the file agent and the clients. It was a regression from jobs-2.

**Symptom.** A directory had a file that exceeded the local disk. After `file delete` of that file, each repeat still failed with ENOSPC.

**Cause.** A storage error ended the pull before it could ask the payload again, also for an earlier reply.

**Fix.** If an earlier reply cannot be stored and is due for confirmation, the pull sends one new request. The earlier reply is freed when a reply with other content begins.
An error, no answer, or a file with the same digest cancels the new request instead.
That lost files, so [third-1](third-1.md) frees the earlier reply later.

**Tests.** `TestLinuxNewerReplyReplacesOneThatDoesNotFit`, `TestLinuxReplyThatDoesNotFitOutlastsNewRequests`.

**Cost.** In a pass, each repeat on a disk that is still full downlinks the rest of a directory again, and that reply lacks the files that the payload has since removed.
If a job may have changed the path, such a repeat in a gap waits for the next pass. The earlier reply cannot wait until the newer one is whole, because it may fill the downlink share.
