# passes-3: a staged command waits for a cancelled one

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The earlier command was cancelled while the backhaul was down, and then the leader or the pass changed. The later one was transmitted, never connected, and expired.
- **Cause:** Only a comparison of two views in one stager revoked an opening that named a lost predecessor. A new stager adopted any opening.
- **Fix:** Each opening has a hash of its priority and its waits, which the station reports. A stager stages the stream again if that differs from its own.
- **Test:** `TestStagedCommandDoesNotWaitForAPredecessorThatWasCancelledUnderAnotherLeader`.
- **Cost:** After a change of leader, a stream whose predecessor has merely connected is staged again too.
