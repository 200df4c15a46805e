# No pass refilled the trickle

Status: open. A pass that is missed refills nothing. No fixed number of held bytes covers every outage, and a longer interval would exceed the server's timeout.

- **Found by:** a model tester of gaps of real length.
- **Symptom:** A PUT that waited through two gaps was timed out with 4,096 bytes delivered.
- **Cause:** The 512 held bytes last for one gap, and nothing sent more while older uploads took the passes.
- **Fix:** Each contact's spool starts each stream that is on board with a refill, as in edge-15. A refill is never bulk, and is scheduled again if its bytes turn out to be on board.
- **Test:** `TestQueuedUploadIsRefilledForEachBacklogAndPass`, `TestBulkUploadIsRefilledInAPassThatNormalTrafficFills`.
- **Cost:** One segment for each waiting, connected stream and pass.
