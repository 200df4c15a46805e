# A gateway that returned after an override put lost bytes into later streams

Found by a model tester of the operator's tools.

- **Symptom.** A stream of 4 MiB arrived with 2.5 MB of a lost stream's bytes, and 11 of 26 commands were replaced by lost ones, all `delivered`.
- **Cause.** The returning replica's committed log differed from the group's. Raft never rechecks a committed entry, and a snapshot reused payloads by index alone.
- **Fix.** A replica follows a leader of a later epoch than its log's only after that leader has compared the replica's last commit with its own log. If they differ, the replica is deleted and rebuilt. A snapshot reuses a payload only if its length and checksum match.
- **Tests.** `TestReplicaThatReturnsAfterAnOverrideKeepsNoLostCommit`.
- **Cost.** Fields in the recovery messages, and one more exchange after an override. The returning gateway erases its copy of the lost data.
