# core-1: a writer gets no answer while its stream is `unconfirmed`

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The gateway discarded bytes with an open window, and sent no ACK or RST until the next pass.
- **Cause:** The RST waits for the stream's outcome, and only a stalled shard or an overload closed the window.
- **Fix:** A connection whose received bytes will not be saved has a zero window, whatever delays its RST. A related lead: a late or rebuilt SYN-ACK echoed the first SYN's timestamp, from which the client took the whole wait for a round trip. It now echoes a timestamp only within 1 s of that SYN.
- **Test:** `TestWriterOfAnUnconfirmedStreamGetsAZeroWindow`, `TestOnlyAPromptSYNACKEchoesTheTimestamp`.
