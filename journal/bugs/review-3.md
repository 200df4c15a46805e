# A gateway with a blocked main loop stayed healthy

Found by a model tester who reviewed the code.

- **Symptom.** When the reader of a gateway's stderr stopped, its health check passed, and up to 11 of 24 sends were refused with `no_quorum`.
- **Cause.** The loop wrote the log synchronously, and the health check read what that loop had last published.
- **Fix.** A log line waits at most 50 ms for its write. Further lines queue up to 1 MiB, and are then dropped and counted. The health check fails once the main loop has not run for 2 s.
- **Tests.** `TestBlockedLogReaderBlocksNoWriterAndLearnsOfDroppedLines`, `TestBlockedMainLoopIsStalledUntilItRuns`.
- **Cost.** A goroutine for each log line. A crash loses the lines that are queued behind another write.
