# streams-9: spacecraft restarts postpone the reset of a connection with a gap (a limit, by a second reader)

- **Found by:** a model tester of streams, from the code.
- **Symptom:** A disk rollback lost 1,000 acknowledged bytes of a reply. With a restart every 10 s, the payload's connection was still open after 150 s. With one restart, it was reset after 16 s.
- **Cause:** `gapDetector` is in memory, so each start begins the timeout again.
- **Fix:** None. No code was tried, for this reason: TCP does not reveal the peer's oldest unacknowledged byte, so the only evidence of a loss is a whole retransmission
  timeout in which the edge listened and got no retransmission. A healthy peer's retransmission can fall into any downtime, and then doubles its timeout.
  A saved start time, or a sum of uptimes, would therefore reset healthy connections after plain restarts, and lose their replies.
