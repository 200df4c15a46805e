# unlock-2: steady telemetry prevented the open seal

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** Without a counter, with an fsync of 10 ms and 200 datagrams a second, a crash 45 s after LOS discarded all 8,400 waiting datagrams.
- **Cause:** A seal checks the set of waiting datagrams, to detect a log that has lost a removal. A save that was still being committed failed that check too, at every retry.
- **Fix:** `DatagramSeal.MaxCheckedIndex` limits the check to the saves that were applied when the seal was built. No later one can have been taken. A logged seal without the field keeps its effect.
- **Test:** `TestOpenSealIsCommittedDespiteAConcurrentSave`, `TestP4OpenSealChecksRemovalsThroughMaxCheckedIndex`. With separate processes, 8,400 of 8,400 arrive.
- **Cost:** One field in the command and the snapshot. A concurrent expiry still conflicts, and delays the seal by 10 s.
- **What remains:** That delay. In the expected failure `datagrams/expiry_postpones_seal.py`, each fsync takes 0.5 s and other datagrams expire steadily. A crash 17 s after the last sent datagram discarded all 20 waiting ones in 4 of 4 runs, and none without the expiries.
