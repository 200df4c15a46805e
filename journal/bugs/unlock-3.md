# unlock-3: the open seal kept the epoch from before a restore

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** After a restore and a two-way pass without datagrams, a crash of a spacecraft without a counter discarded 20 of 20 waiting datagrams.
- **Cause:** A locked boot renewed its seal only after it had datagrams to send, and a seal is valid only in its own ground epoch.
- **Fix:** A boot requests an unlock whenever its session has another epoch than its last unlock, and then seals as usual. A seal has the epoch of its unlock.
- **Test:** `TestOpenSealIsRenewedInANewGroundEpoch`. With separate processes, 20 of 20 arrive. A start from an old copy of the disk repeated none.
- **Cost:** One more unlock after each restore or recovery override.
