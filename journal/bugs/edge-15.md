# An upload that queued behind another got no trickle

- **Found by:** a model tester of the edge.
- **Symptom:** nginx timed out PUTs of which 100 to 2,855 bytes had been delivered.
- **Cause:** The headers went up as a small stream, and the rest waited behind older uploads, so the spacecraft had nothing to hold back.
- **Fix:** The rest of a stream's first 4 KiB, and the first segment of each new backlog, are *refills*, which take the turn of a small stream.
- **Test:** `TestQueuedUploadIsRefilledForEachBacklogAndPass`.
- **Cost:** Those bytes overtake older streams of the same priority. Spool entries have one more field; an older station ignores it, and keeps the bug.
