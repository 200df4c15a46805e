# queries-2: an upload of a blob gets no answer while all disks hang

- **Found by:** a model tester, in the fix of [saturation-2](0.4-saturation-2.md). Release 0.4 answers 503 after 6 s.
- **Symptom:** The three gateways' disks were frozen during an upload. No gateway had answered a minute later.
- **Cause:** A chunk had no timeout while its leader was heard. A leader without a healthy successor keeps its shard, and commits nothing.
- **Fix:** Every 5 s, a waiting chunk sends a query, which needs a commit but does not wait behind bodies. The chunk fails once the shard has committed nothing for 30 s. A timeout since the gateway's last answered chunk was rejected: a single chunk can wait longer behind those of other gateways.
- **Test:** `TestChunkWaitsForItsTurnOnlyWhileItsShardCommits`.
- **Cost:** One small call for each chunk and 5 s of its wait.
