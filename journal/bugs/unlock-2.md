# unlock-2: steady telemetry prevented the open seal

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** Without a counter, with an fsync of 10 ms and 200 datagrams a second, a crash 45 s after LOS discarded all 8,400 waiting datagrams.
- **Cause:** A seal checks the set of waiting datagrams, to detect a log that has lost a removal. A save that was still being committed failed that check too, at every retry.
- **Fix:** `DatagramSeal.MaxCheckedIndex` limits the check to the saves that were applied when the seal was built. No later one can have been taken. A logged seal without the field keeps its effect.
- **Test:** `TestOpenSealIsCommittedDespiteAConcurrentSave`, `TestP4OpenSealChecksRemovalsThroughMaxCheckedIndex`. With separate processes, 8,400 of 8,400 arrive.
- **Cost:** One field in the command and the snapshot.

## Expiries, and the seal of an orderly stop

- **Symptom:** Each fsync took 0.5 s, and other datagrams were saved and expired steadily. A crash 17 s after the last sent datagram discarded all 20 waiting ones in 4 of 4 runs. So did SIGTERM, in 2 of 2.
- **Cause:** An expiry that was being committed failed the check. The seal of an orderly stop was not open, so any save or expiry after its building made it invalid.
- **Fix:** An orderly stop commits an open seal too. The check omits the datagrams that were overdue at `DatagramSeal.BuiltAt`, and the seal expires those itself, so none is kept unchecked. Inherited datagrams stay in doubt under it.
- **Failed attempt:** Stopping the expiries, and repeating an invalid seal. That lost the datagrams in 1 of 2 runs, and in the one with an fsync of 1 s, probably because its commits exceeded the 4 s of a shutdown.
- **Test:** `TestOpenSealIsCommittedDespiteAConcurrentExpiry`, `TestDatagramsSurviveAnOrderlyStopDuringAnExpiry` and `TestSealOfAnOrderlyStopSurvivesALaterExpiry` fail without the fix.
  With separate processes, 20 of 20 arrived after the crash, and after SIGTERM in 6 of 6 runs, two of them with an fsync of 1 s.
- **Cost:** One more field, and command revision 5. A stop whose seal is not committed in time, or conflicts with the removal of a datagram that is being sent, counts as a crash ([old-21](old-21.md)).
