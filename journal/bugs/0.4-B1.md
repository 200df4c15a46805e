# B1: a writer got neither an ACK nor a zero window for 13 s

- **Found by:** a developer, in 1 of 180 uploads. It was reproduced with Linux clients, disks of 5 to 8 MB/s and a memory limit of 256 MiB, by sampling `ss -ti` every second.
- **Causes:**
  1. Every reply to an append restarted the stall timer, also one whose bytes the status had already shown, for which the writer gets no ACK. The wait for admission came on top of the 8 s.
  2. At its memory budget, the edge silently dropped a whole flight within the window that it had advertised. Slow commits had raised the client's retransmission timeout to 10 s and more.
- **Fix:** Only progress restarts the timer, which is 7 s. Once there is room, the connection [requests the dropped bytes](../failover-stalls.md#a-lost-flight-and-a-long-timeout) as a rebuilt one does.
  Without faults, the uploads' longest silence was 13 s after the first change, and 6 s after both (one run each). One request of 100 bytes still waited 9 s.
- **Test:** `TestWriterIsAnsweredInTimeDespiteAReplyWithoutProgress`, `TestBytesDroppedForLackOfMemoryAreRequestedOnceThereIsRoom`, `TestLinuxSenderWithALongTimeoutRepeatsWhatTheMemoryBudgetDropped`.
- **Cost:** `slow_commit` comes up to a second sooner.
- **Still open:** If the tail of a flight or a retransmission is lost after slow commits, only the client's timer repeats it. On disks of 1.5 MB/s, with clients changing gateway, that timer reached 46 s, and the silence 71 s.
  By reading, Linux takes its round trip from its own send times, so omitting the timestamp echo does not lower it, and nothing is left to put in a SACK block.

## Later

- **A third cause, fixed:** Four fleets on three gateways had three silences of 9 to 10 s. By reading, the sender had lost an ACK, and the answer to its retransmission waited behind the held ACKs. It is now sent at once (`TestLostACKIsRepeatedWhileLaterOnesAreHeld`).
- **Failed attempts at the open part.** A Linux sender with a timeout of 120 s lost one segment of 1,000 bytes. It repeated it within 4 s after none of these: five duplicate ACKs; a zero window and its reopening; a probe;
  a SACK block for the whole segment, or for all but its first byte; "host unreachable"; "fragmentation needed" for one byte below the MTU. The gateway has received nothing that it could answer, and only that timer sends the bytes again.
  `passvpn connect` is not affected, since its timeout is at most 4 s.
- **Expected failure:** `TestLinuxSenderWithALongTimeoutRepeatsALostLastSegment`.
