# TCP termination: ACK after commit, and rebuild

gVisor's sender has since been replaced: see [tcp-sender.md](tcp-sender.md). The receiving half is as described here.

## Problem

A TCP ACK from the edge is the custody acknowledgement, so it must not leave before the commit. The window must end at the
custody credit. Any process must be able to continue a connection from a small record and the committed offsets. A gateway
holds thousands of mostly idle connections in 512 MiB.

## Options for the receiving half

1. **gVisor receives, and a filter rewrites its ACKs.** The filter must replace the ACK number, window, timestamp and timing of
   every ACK, trim input to the credit, and send the FIN itself, because gVisor sends no SACK blocks after its own FIN. Only
   reassembly is then left to gVisor.
2. **`tcpsplice` receives, and gVisor only sends** (chosen). Reassembly is about 100 lines. Congestion control and loss recovery,
   the hard parts, stay in the library. The sending endpoint is made by a synthetic handshake on private addresses at the first
   write, and freed after an idle minute, so the code that recovery needs runs for every connection.

Option 1 was measured without its filter, which favours it. One core, batches of 46 full packets at MTU 1420, no checksum
verification, three alternating runs on a shared machine:

| Path | MB/s |
|---|---|
| gVisor receive with GRO, no filter | 702, 812, 825 |
| Own receiver with held ACKs (`BenchmarkReceive`) | 2,049, 2,701, 4,625 |
| Send with checksums, gVisor in 63 KiB offload segments (`BenchmarkSend`) | 764, 869, 1,274 |

An idle connection takes 930 bytes of heap and no goroutine. A rebuild with its probe and answer takes 10 to 12 µs.

Verified transfers with Linux over a TUN device without offloads (`BenchmarkTransferWithLinuxPeer`, load average about 50),
in Mbit/s. The lossy transfers are only 8 MiB, so they depend on when the first loss comes.

| Case | Three runs |
|---|---|
| Upload, 5 ms commit | 976, 1,424, 1,652 |
| Upload, 40 ms commit | 398, 433, 437 |
| Upload, 40 ms commit, 30 ms round trip, 0.1 % loss | 59, 73, 76 |
| Download | 1,612, 1,779, 1,788 |
| Download, 30 ms round trip | 638, 638, 641 |
| Download, 30 ms round trip, 0.1 % loss | 12, 65, 163 |

## Memory

Reserving each offered window would let idle connections exhaust the budget, so the budget counts bytes held. One direction of
a connection may hold an eighth of the free budget, between 32 KiB and 4 MiB. Windows are therefore overcommitted; at the limit,
segments beyond 32 KiB are dropped and counted. A writer may be only 32 KiB ahead of the peer's window, so stalled readers hold little.

## What failed

- **gVisor's RACK after a timeout.** In 15 of 80 seeds a gVisor peer fell to two segments for each retransmission timeout. From
  its source: the first ACK after the timeout makes RACK enter fast recovery, where the lost flight counts as in flight again.
  Our sender had the same fault: a lost flight of 200 KB took 71 timeouts and 15 s in 9 of 12 runs, against 0.3 s with RFC 6675
  recovery (in a test that 2408035f removed with that sender). RACK is now off, in the test peer too. The cost is that a lost tail
  waits for a 200 ms timeout instead of a probe. At 0.1 % loss, four seeds gave 15 to 136 Mbit/s with RACK and 14 to 180 without.
- **An ACK at every commit.** A commit can end inside a range that arrived out of order. No ordinary receiver sends that ACK
  number: with SACK it looks like reneging, and without timestamps it gives a round-trip sample as long as the recovery. Only held
  ACKs are sent now, unless [commits are slow](#partial-acks). The guess that this explained the slow runs below was wrong: they remained.
- **Echoing the SYN's timestamp after a rebuild.** The probe may acknowledge new bytes, so the peer could take the connection's
  age as a round-trip sample. The echo is 0 until the peer has answered.
- **Echoing the answer to a probe before the handshake had ended.** After a crash between the SYN-ACK and its ACK, Linux dropped
  every segment until it had repeated the SYN-ACK, and then used timeouts of 4 to 9 s. Transfers took 7 to 17 s, and one missed
  the 25 s timeout. The echo of a dialled connection now stays 0 until the peer has sent or acknowledged a byte.
- **A zero window in the synthetic SYN-ACK** made the first write wait for another goroutine. It now carries the peer's window.

## Partial ACKs

**Problem.** With ten fleets on ten gateways, three bulk uploads got neither an ACK nor a zero window for 12 to 16 s, without a fault. The two whose histories were kept had been saved at about 7 KB/s,
and their silences ended with one ACK of 228 and 114 KB. A filled hole gives such a held ACK. The shard saved its bytes in pieces, and each piece restarted the stall timer, but released no ACK.
That is inferred from the histories and the code. The guesses before were credit, the limiter and dropped segments.

**Invariant.** Progress that restarts the stall timer reaches the peer. Once the ACK number has stood still for `partialACKDelay`, committed bytes are acknowledged without their held ACK.

A Linux peer uploaded 600 KB at 2 % loss each way, to the test host of `internal/tcp`, changed to commit 300 KB of it in pieces of 1,000 bytes at 7 KB/s:

| Option | Transfers | With 10 s between advancing ACKs | Mean input, KB |
|---|---|---|---|
| Held ACKs only | 180 | 80 | 661 |
| Partial ACK after 2 s | 60 | 0 | 812 |
| **Partial ACK after 5 s** | 180 | 1 | 721 |
| A zero window instead | On paper: it refuses a writer whose bytes are being saved | | |

The extra input is presumably the peer's answer to apparent reneging, so the delay is long. In the remaining case (13 s), the peer repeated its only outstanding segment after a timeout that the slow commits had inflated.
A trial of seven transfers had one more gap of 10.2 s. Such idle waits prolonged 4 of 247 transfers with partial ACKs, and none of 185 without, so reneging may make them likelier.

## Known limits

- A Linux peer with neither SACK nor timestamps can wait out long retransmission timeouts after losses and crashes. At load
  average 100, one of 288 such transfers missed the test's 25 s timeout. In the traces every segment had been answered and the
  peer was silent; its timer state was not inspected.
- A gVisor peer sends no SACK blocks after its own FIN, and netstack ignores duplicate ACKs without them. Each loss toward such a half-closed
  client therefore costs a 200 ms timeout: 13 of 13 in a download at 0.2 % loss.
- A gVisor peer whose first SYN is lost repeats the old timestamp, measures a 1 s round trip, and uses a 3 s timeout for a while.
- If the peer closes completely while no edge runs, it answers the rebuild with a RST. What it received beyond the committed
  offset is then in doubt.
- Inbound PAWS, simultaneous open, urgent data, ECN and path MTU discovery are not implemented. Windows and macOS peers are untested.
