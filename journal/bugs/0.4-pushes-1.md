# pushes-1: a directory that was queued before the agent's first start installed nothing

- **Found by:** a model tester, in the fix of limit-5.
- **Symptom:** A later job for one of its files ended first. The directory ended `superseded` with none of its other files on board, although no state was lost.
- **Cause:** The gateways treated every later job as one that the agent had forgotten, also one that its present state directory had recorded.
- **Fix:** They leave the order to the agent if the later job is newer than that directory, or was released for it.
- **Test:** `TestLaterJobThatTheAgentHasRecordedDoesNotEndAHeldPush`.
