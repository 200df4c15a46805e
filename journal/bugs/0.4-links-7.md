# links-7: a dead uplink-only station leaves a hole that later such passes skip

Status: the unlimited stall is fixed. The loss of one pass is open, and [no sender can avoid it](../unknown-delivery.md#the-bound) without causing [links-3](0.4-links-3.md).

- **Found by:** a model tester.
- **Symptom:** A station died before its uplink-only pass. After three more such passes, a stream had 4 kB of the 6.3 MB that they had carried.
- **Cause:** A silent uplink-only station is presumed to have transmitted, and only its own answer ended that. The answer was also ignored for a stream that a later pass had continued.
- **What failed:** Deleting the presumption. After a station that stayed cut off, the next pass then added nothing: 2.1 MB arrived of the 3.6 that 0.4 delivers.
- **Fix:** The table keeps each stream's presumed range, also in the log. One uplink-only pass continues beyond it. The next repeats it, and then resumes where that one ended. The stream has 4.1 MB after the second pass and 6.2 after the third.
- **Test:** `TestSilentStationCostsAtMostOneLaterUplinkOnlyPass`. With real processes and passes of 480 kB, the payload had 0, 950 and 1,441 kB instead of nothing, also with a restart of the leader. `TestUplinkOnlyPassDeliversTheOldestBytesAfterThePassOfADeadStation` expects the first pass to fail.
- **Cost:** A new logged field, once no gateway runs 0.4. If the station did transmit, and is still cut off at the second later uplink-only pass, that pass is wasted. Passes whose stations report lose nothing.
  During the repeat, estimates count the resumed bytes as unsent, and can be one pass late.
