# Four faults around restores and removed spacecraft

**Found by** model testers, by reading. Each has a test that shows it.

| Fault | Fix | Test |
|---|---|---|
| A damaged `generation_file` stopped a gateway with an intact log | It is ignored and written again, and the seed counts as used | `TestDamagedGenerationFileStopsOnlyAGatewayWithoutALog` |
| A replayed removal's tombstone named a shard that was added after the backup | It names the spacecraft's shard in the restored registry | `TestReplayedTombstoneNamesTheShardOfTheRestore` |
| A restore dropped a removed spacecraft's jobs and keys | They go to its tombstone's shard | `TestRestoredKeysIncludeARemovedSpacecraft` |
| `report passes` omitted removed spacecraft | Operators and the customers that had a payload there see them | `TestPassReportsOutliveTheirSpacecraft` |

A fifth lead, that one dead station blocks every pass until the review ends, is the cost that operator-3 records. That station may hold the only copy of a revocation or of a new device, so traffic through the others could reach the wrong device or be refused. `stop-replay` and `resume-access` end the wait.
