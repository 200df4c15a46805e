# With slow disks and gateway faults, uploads had no ACK for tens of seconds

Found by a model tester.

- **Symptom.** On disks of 8 MB/s, with a wipe and a stop in turn, 10 to 26 uploads had neither an ACK nor a zero window for over 12 s. Release 0.4 had one. On a busier machine it was 17 to 55, for up to 95 s.
- **Causes.** A capture of the clients' packets showed three.
  1. The fix of [replicas-10](0.4-replicas-10.md) timed a job of up to 32 reads, and 16 jobs share the disk. So a working disk counted as stalled, which failed the health check. `connect` then moved every 2 to 4 s, and each move lost the bytes in flight.
  2. Slow commits had raised the kernel's retransmission timeout to between 10 and 40 s. The ICMP errors of a rebuild undo only its backoff.
  3. While a gateway was suspended, a download displaced the withheld ACKs.
- **Fix.** Each read is timed by itself, and only stalled writes fail the health check. A rebuilt connection [requests its lost bytes](../failover-stalls.md#a-lost-flight-and-a-long-timeout) with a SACK block. Withheld ACKs have their own limit.
- **Test.** `TestStallTimeIsThatOfOneReadAndNotOfItsJob`, `TestLeaderWhoseReadsHangHandsOver`, `TestLinuxSenderWithALongTimeoutRepeatsItsFlightToARebuiltConnection`, `TestSuspensionKeepsAnACKForEachOfThousandsOfConnections`.
- **Cost.** A sender that gets that SACK block repeats its bytes half a round trip later, in slow start.
