# nat-collision: behind a NAT, a restarted agent takes another stream for its file's

Found by a model developer, by reading, and then reproduced.

**Symptom.** A NAT gave one stream the source port that a later connection had inside it. The payload was switched off, and the later stream was cancelled in the inbox. The restarted agent deleted that stream's file, because the ground had the earlier stream.

**Cause.** The spacecraft named a stream by its source port alone. With random ports, that is wrong with a probability of the open streams divided by the ports. The same held for the answer to a query.

**Fix.** The agent asks right after each connection, before its next one to that port, and says so. Only the payload's latest connection can then match.

| Option | Why not |
|---|---|
| Compare the UDP query's own source port | It misses a NAT that changes only TCP's ports, or only those in use |
| Compare the stream's opening time | A restarted spacecraft has no cluster time, and neighbouring streams would still match |
| Distrust all keys after one unnamed stream | Streams are also unnamed without a NAT, and a payload that is off in passes needs its keys |

**Cost.** If a firewall drops the query, each stream starts 250 ms later, as only parts did. A spacecraft of 0.4 keeps the bug.

**Test.** `TestRestartedAgentTakesNoOtherStreamForItsFileBehindANAT`, `TestQueryForTheLatestConnectionNamesNoEarlierOne`.
