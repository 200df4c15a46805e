# Bytes expired before their reported deadline

- **Found by:** a model tester of recorded histories, and one of the link (link-5).
- **Symptom:** A stream that was opened 22 s before its first byte expired 22 s early.
- **Cause:** The connect deadline was fixed at the first release, which could precede the first byte.
- **Fix:** The first byte raises it, and reports carry the new value. At the deadline of an empty, open stream the spacecraft only postpones the connection, since a byte may have been saved in the gap. The ground then cuts the stream or raises the deadline.
- **Test:** `TestFirstByteRaisesTheConnectDeadlineOnBoard`, `TestEmptyStreamIsNotConnectedAfterItsDeadline`.
- **Cost:** Two stored fields, and two in reports, which an older spacecraft skips. If the payload comes up in that gap, later streams of the same engineer and priority wait behind the postponed one until the next pass.
