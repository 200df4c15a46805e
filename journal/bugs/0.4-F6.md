# F6: `send` exited 1, and printed `queued`, for a stream that had expired

- **Found by:** `TestInterfacesKeepPromises`, in one of two runs on one CPU beside eight busy loops. Nine runs on one CPU with less competition passed.
- **Symptom:** A `send` with a lifetime of 5 s saved nothing in that time, during a gateway's partition. It said only "the stream was cut", and exited 1 instead of 4.
- **Cause:** After a failed upload the client asks once for the stream's state, with a timeout of 2 s. Without an answer, `send` used the state from the open.
- **Fix:** If a gateway has reported a cut and the known state shows none, `send` asks with its usual retries.
- **Test:** `TestSendOfAnExpiredStreamReportsThatAlthoughItsAbortTimesOut`.
- **Not explained:** The earlier starved runs failed for lack of a leader. That did not recur.
