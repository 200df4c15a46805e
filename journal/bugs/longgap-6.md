# No pass refilled the trickle

Status: open. The reported case is fixed; what remains is below.

- **Found by:** a model tester of gaps of real length.
- **Symptom:** A PUT that waited through two gaps was timed out with 4,096 bytes delivered.
- **Cause:** The 512 held bytes last for one gap, and nothing sent more while older uploads took the passes.
- **Fix:** Each contact's spool starts each stream that is on board with a refill, as in edge-15.
- **Test:** `TestQueuedUploadIsRefilledForEachBacklogAndPass`.
- **Cost:** One segment for each waiting, connected stream and pass. A pass that is missed, or filled by a higher priority, still refills nothing.
