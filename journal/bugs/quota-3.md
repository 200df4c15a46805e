# quota-3: a periodic `receive --remove` never moved the parts of a large file

**Found by** a model tester of quotas. While a second spacecraft delivered one small file between runs, 7 runs got nothing from the first.

**Cause.** Any finished stream counted as freed space, although each spacecraft has its own share. Any failed stream also skipped the move, in `receive` and in the bucket export.
Separately, nothing removed the temporary files of a killed `receive`, and a change of bucket left moved parts where no gateway looked.

**Fix.** Freed space counts for its own payload only. The collector lists the parts that only lack the rest of their file, and those move whatever else has failed.
A writer locks its temporary file, and `receive` starts by removing the unlocked ones. `bucket set` is refused while the present bucket has parts that the new one lacks.

**Tests.** `TestPartsWaitAlthoughOtherStreamsFinishOrFail` (inbox), `TestReceiverRemovesOnlyAbandonedTemporaryFiles` (filetransfer), `TestBucketChangeNeedsTheMovedParts` (on SeaweedFS).

A model tester later read that the check accepted a change when it timed out, or when the present store was down. Both now refuse it, and 16 spacecraft are checked at a time (`TestBucketChangeNeedsAnAnswerOfThePresentStore`).
A store that is gone for good therefore needs `bucket remove` first.

**Cost.** A `receive` that finds such a file starts 1 s later. A concurrent `receive` of 73b1aa6 into the same directory has no lock, so it can fail; its file stays in the inbox.
The check of a change cannot see a bucket that refuses its key or was removed, nor a part that moves between the check and the change. Those parts stay in the old bucket, and copying them completes their file.
