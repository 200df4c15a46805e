# deletion-without-stream: at a full queue, `file delete` answered `queued`

Found by a model tester, as a lead.

**Symptom.** The command exited 0 with a job that had no stream, while `push` and `pull` were refused.

**Cause.** `CreateTransfer` stored the job, ignored the refusal of its stream, and left the leader to repeat the open every 5 s. From reading, the caller's next stream could then precede the deletion.

**Fix.** A deletion is stored only once its stream is open, so a refusal reaches the caller and leaves no job. A listing is unchanged, because `file list` must answer from the stored one at a full queue.

**Test.** `TestDeletionAtAFullQueueIsRefusedWithoutAJob`. On real processes, the command now exits 3 with `queue_full`.

**Cost.** The caller repeats a refused deletion. A gateway that fails between the two steps leaves an empty stream.
