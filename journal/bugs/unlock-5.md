# unlock-5: a saturated slow uplink delays downlink datagrams

Status: open.

- **Found by:** a model tester of datagram unlocks and station drains.
- **Symptom:** Without a counter, while an upload saturates an uplink of 2,400 bit/s, the first datagram after 10 s without any takes 9.4 s on an idle downlink. With a counter it takes under 0.1 s.
- **Cause:** Since the fix for [old-21](old-21.md), it waits for the ground's echo of an unlock. The delay is about the airtime of two full uplink frames, which take 5 s each. That the echo waits behind those is inferred, not traced.
- **Not attempted:** A datagram that leaves before the echo could be sent again after a crash. Without the lock, every crash would again discard all waiting datagrams.
  Unlocking at AOS and locking only after LOS would avoid the delay, but a crash during any pass would then discard them.
- **Test:** `test/knownbugs/passes/slow_uplink_delays_datagram_unlock.py`, an expected failure.
