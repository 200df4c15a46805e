# core2-2: datagrams that return at LOS are dropped by a full queue

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Two or three accepted datagrams were lost at each LOS, with a `refused` event and no ICMP error.
- **Cause:** Taking a datagram freed its space, and its return was admitted like a new one.
- **Fix:** A returned datagram keeps its admission. Only a disk without room still refuses it, with that event.
- **Test:** `TestReturnedDatagramIsQueuedAlthoughNewOnesHaveFilledTheQueue`.
- **Cost:** A queue can exceed its limit by the datagrams that the link had taken.
