# unlock-1: a drain made an admitted upload expire

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** A drained two-way station of 2 Mbit/s overlapped an uplink-only one of 32 kbit/s. Of an admitted upload of 1 MB, under 300 kB arrived in the pass.
- **Cause:** A regression of the change for [console-9](console-9.md). Any uplink-only station took the uplink from a drained one, but admission and estimates ignore drains.
- **Fix:** That change is reverted.
- **Test:** `TestDrainedTwoWayStationKeepsItsRateBesideASlowerUplinkOnlyOne`. With separate processes, the upload is delivered after 4 s, as estimated.
- **Cost:** `console-9` is open again.
