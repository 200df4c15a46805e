# limit-2: an outbox file that equalled an earlier one was dropped

Found by a model reviewer of the documented limits.

**Symptom.** A logger wrote `valve open` twice to one path. `receive --remove` stored it once, and emptied the inbox.

**Cause.** Name and digest identified a retransmission.

**Fix.** The modification time must be equal too, also for parts. A third candidate name has that time. A directory compares it with what its file system makes of the time, so that FAT does not duplicate every repeat.

**Test.** `TestOnlyARetransmissionIsDeduplicated`, `TestEqualFilesWithOtherTimesAreObjectsOfTheirOwn`.

**Cost.** One more HEAD for a repeat. A `touch` in the destination can give an extra copy.
