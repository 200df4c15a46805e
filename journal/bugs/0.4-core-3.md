# core-3: a returning gateway repeats a committed open, and a command runs twice

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A gateway was cut off for 30 s after it had sent the open of a SYN. Its repeat created a second stream with the same sequence numbers, which saved the client's retransmission again.
- **Cause:** The call was repeated for 100 s, but its key was forgotten 10 to 20 s after the stream had finished.
- **Fix:** An open carries its start time. If its key is of a kind that the history does not index, and is not in memory, the leader proposes it only if no batch can have archived a stream that finished after that time. Otherwise the call fails as unavailable, and a client that still waits repeats its SYN. A fence on the owner's epoch in the state machine was rejected: it needs a new field in the log and the checkpoint, which stops the replicas of 0.4 in a rolling upgrade, and it misses both the opens of the API and a repeat without a change of owner.
- **Test:** `TestOpenThatIsOlderThanItsKeyCreatesNoStream`.
- **Cost:** An open that first reaches a busy shard's leader after over 8 s fails, and is made again. The opens of a 0.4 gateway have no start time, and are not checked.
- **Not fixed:** A SYN that waited in a paused gateway's socket is a new call. Its stream never reaches the payload, but on a port with a short lifetime it ends `expired`, not `cancelled`.
- **Follow-up:** The edge ignores a SYN whose open fails as unavailable, so a client that still waited got no answer to it (simulator seed 60000005013). That client is now refused with `no_quorum`. The test is `TestSYNThatIsOlderThanItsKeyIsRefusedOnlyWhileItsClientWaits`.
