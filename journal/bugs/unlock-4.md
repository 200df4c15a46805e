# unlock-4: a restore onto older gateways blocked all downlink datagrams

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** After a restore with 733a6d77, a spacecraft without a counter sent 0 of 20 datagrams in a working pass, with no event.
- **Cause:** Locked datagrams waited for the echo of an unlock, which that ground does not implement.
- **Fix:** They are not locked in a later ground epoch than their seal's. A boot that inherits the seal discards them in that epoch anyway, so an unlock there protects nothing.
- **Test:** `TestP4DatagramsAreLockedOnlyInTheGroundEpochOfTheirSeal`, `TestP4NoSealPrecedesTheFirstUnlockOfAGroundEpoch`. With separate processes, 20 of 20 arrive.
  A later start from a copy of the disk that still had them repeated none, on gateways of either release.
- **Cost:** None.
