# core2-4: datagrams are delivered after their deadline

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With a lifetime of 2 s and a pause of 8 s of the spacecraft or the station, datagrams arrived 8 s after they were sent.
- **Cause:** The deadline was tested only when a datagram left custody, and did not cross the link.
- **Fix:** A new chunk gives the deadline of a segment's datagrams, rounded up to a second. The receiver drops an overdue one, with a `datagram_expired` event. A peer of 0.4 skips the chunk, and sends none.
- **Test:** `TestDatagramCarriesItsDeadline`, `TestDatagramThatArrivesAfterItsDeadlineIsDropped`.
- **Cost:** 7 bytes for each segment with datagrams, and again where the deadline changes.
