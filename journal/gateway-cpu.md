# Gateway CPU under a saturated downlink

**Problem.** With every downlink saturated (127 MB/s), three gateways took 30 CPU-seconds for each GB on one machine, and 36 to 44 on separate
ones. The target is half of JetStream's, about 15. Two gateways could not carry that load.

**Method.** The standard workload, with its first 20 passes moved to seconds 2 to 5. "Steady" figures are CPU time between seconds 10 and 30; those
runs stopped there, so their histories were not checked. "Local" is a virtual machine of 32 cores that was also compiling (load average 30 to 120).
The separate machines lost up to 0.6 of their 4 cores to their hosts. Differences under 10 % are noise on both.

## Roofline

A downlink byte is decrypted twice (TLS, link), crosses to the client's gateway in two cases of three, and is encrypted for WireGuard.

| Work | Rate on one local core | s/GB |
|---|---|---|
| TLS, 2.33 passes of AES-GCM | 4.1 GB/s | 0.56 |
| The link's AES-GCM, in frames | 2.4 GB/s | 0.42 |
| ChaCha20-Poly1305, in packets | 1.5 GB/s | 0.68 |
| TCP checksum, and two copies | 18 and 10 GB/s | 0.26 |
| The kernel's TCP and UDP, from the profile | | 2.4 |
| Sum | | 4.3, or 11 cycles a byte |

The rest is paid for each event, on cold caches: a wakeup, a small message, a commit. With one processor the profile is: sockets 19 %, commits
(Raft, log, custody) 16 %, TLS and framing 13 %, WireGuard's and the link's ciphers 12 %, TCP 9 % (netstack 6 %), CBOR 7 %, scheduler 5 %, collector 4 %.

## Changes, in order

| Change | Commit | Its own gain (one run each, unless listed) |
|---|---|---|
| A reader runs an idle loop itself, the loop writes small batches, and socket calls skip the scheduler | `bac3802` | Separate machines: gateways 38 to 34 s/GB; stations 2.4 to 1.6 cores, spacecraft 3.4 to 2.7, radios 1.25 to 0.97 |
| Stations join bulk for 32 ms and report every 200 ms instead of 20; all links refill in one wakeup | `984c31f` | Gateways 3.6 to 3.3 cores, stations 1.6 to 1.3. Throughput moved by more than that between runs, so no gain for each GB was shown |
| The tunnel encrypts on the caller's goroutine, from a reused buffer | `e0f8d28` | 37 to 34 s/GB. With the two above, local: 30.4 to 26.6 |
| [Pass-through](downlink-pass-through.md) | `e851165` | Local, steady: 19 to 20 s/GB afterwards |
| Writes of 44 segments, and only the last ACK of a run goes to netstack | `ad3e3d6` | Below the noise. Each 63 KiB write had taken two system calls |
| Varints for Raft envelopes and call headers | `6731c67` | Below the noise. Their CBOR was 4 % of the profile |
| Buffered chunks are sent without being joined | `17de979` | Below the noise. The join was 14 % of allocated bytes |

Keystroke echo stayed as it was: p50 and p99 were 178 and 194 ms before, 179 and 196 after `984c31f`, and 178 and 196 after all changes.

## One processor: built, and off by default

With an idle processor, Go wakes a second thread for each goroutine that becomes runnable. An [earlier test](standard-workload.md) of 2 and 4
processors found no gain, and that conclusion was wrong only for 1. On separate machines three gateways took 2.96 cores with 4 processors, 2.73 with 2, and 2.17 with 1.

One core cannot carry a failover, so `674aaeb` uses one processor until it is 90 % busy for 100 ms.

| | All processors | `minimize_cpu` |
|---|---|---|
| Local, steady, s/GB | 19.9, 18.1, 20.4 | 14.9, 13.8, 15.6 |
| A quarter of the downlinks on an idle 8-core machine, alternating: s/GB | 42.2, 38.6, 41.5 | 42.8, 35.4, 36.5 |
| The same runs, save latency p99 of 600 commands, ms | 12.7, 8.1, 13.7 | 29.3, 25.3, 26.4 |

A command then waits behind bursts of bulk work, which breaks the 20 ms target. A gateway with four cores of its own gains nothing from idle ones, so this is a setting.

## Two gateways

Between two of these machines the network carries about 55 MB/s each way. Pass-through needs about 35, and storing every byte needs about 70.

- When that connection was full, Raft appends queued behind the read replies of every download, and uplinks stalled for 3 to 4 s. Protocols now share it
  in round-robin order (`f29f6cf`). Of three alternating runs each, one on each side was saturated: the uplink fell to 80 % before, and stayed at 100 % after.
- One full run, with the one-processor mode on, delivered about 55 % for 200 s, and 52.5 GB in all; it was stopped in its drain. The guess was a stable bad state: storing fills the
  connection, so reads are late, so more is stored. A test did not confirm that. After a burst of 300 MB of uploads, a gateway stopped storing within 20 s, whether paused
  streams resumed at 40 MiB or at 8 MiB (not kept). The one slow run of four lasted exactly as long as the host withheld 0.5 to 0.9 cores from a gateway.
- A second full run, with default settings, carried the full rate for 340 s. The same host then withheld 0.3 to 1.4 cores, and the connection fell to 10 to 30 MB/s
  with 3 MB waiting in its socket. Delivery fell to a third, and the uplinks stayed full. It delivered 49.4 GB, and was also stopped in its drain.
- A third, without that machine, carried the full rate for 140 s, until another host withheld up to one core. It delivered 37.8 GB. So the target is not shown for a whole run.
  Storing doubles the traffic between gateways just when they lack capacity. Pausing a stream whose reader is limited by that connection, instead of storing it, was not built.

## Not built, or without gain

- **Transparent huge pages:** 2.12 against 2.17 cores.
- **Downlink frames outside TLS,** since they are already sealed: by the roofline at most 0.4 s/GB, for a second record format that parses unauthenticated bytes.
- **A TCP sender in place of netstack:** at most 8 %.
- **Deferred commits on board.** A spacecraft makes 66 commits a second in a pass. Joining them would save an estimated tenth of its CPU, and delay delivery.

## After the new link, transport and TCP sender

With 20 saturated passes for 36 s on 12 cores, `90501a9` took 15.7 and 17.3 s/GB, and `c7b70c5` 15.2, 15.4 and 17.5: no change. Sharing Raft entries gained nothing here, since commits were already rare.
The profile is flat: system calls 23 %, the Go scheduler 17 %, ciphers 16 %, copying and clearing 7 %, Raft and custody about 5 %. So `minimize_cpu` stays.

## Processors that follow the load

On a loaded machine, runs of one build differed by up to two times. So variants ran side by side, as the three gateways of one cluster, under 10,000 small writes a second. Their shares differ by about 4 %.

| Processors | 8 | 3 | 2 |
|---|---|---|---|
| Cores of one gateway (one run) | 0.68 | 0.52 | 0.51 |

Three save nearly as much as two, and keep a processor free beside a burst and the collector. `GOMAXPROCS` is now three times the load and one more, and at least 3.
A gateway that takes over 2.2 of 8 cores has all of them, so this lowers the cost of a light load, and does not raise capacity.

## Huge pages: built, and removed

`6bf3b481` grew the heap once by up to 4 GiB without touching it, and marked it with `MADV_HUGEPAGE`. Side by side, that saved 3 and 15 % in two intervals of small writes. Huge pages for the program's text added nothing.

With one fleet, whose heaps grew to 1.5 GB, clearing new huge pages then took 30 % of the gateways' time, where small faults had taken 4 %. This virtual machine's host seems to back free memory lazily,
so that one fault of the guest is 512 of the host. Such hosts are common, and the cost comes just when the load rises. `30c0b8c4` removed it.

## Huge pages again, collapsed in the background

At ten fleets, the first load of a map's group, a span's class or a mutex was a tenth of the profile. On separate machines, two gateways with the kernel's mode `always` spent 9.5 and 10.0 % of their time in ciphers, and one without it 8.0 %.
So the gain is real on a large heap, and only the faults were the problem. A gateway now leaves faults alone. Whenever its heap has grown by 512 MiB, a goroutine collapses the resident parts with `MADV_COLLAPSE`, in a quarter of a core.

These are the cores of three gateways in seconds 60 to 88 of 45,000 streams of small writes and 12 saturated passes, on an otherwise idle machine. The builds alternated. The host was busy during the first run without collapsing.

| | Plain | With a profile-guided build |
|---|---|---|
| Small pages | 3.50, 2.79, 2.73 | 3.27, 2.75, 2.55 |
| Collapsed | 2.58, 2.40, 2.47 | 2.47, 2.32, 2.36 |

Collapsing gains about 10 %. It costs 4 s of CPU time for each GB once, which was 4 % of the gateways' time at ten fleets while their heaps still grew. One call took at most 29 ms.
My first version collapsed every mapping, which would have made the memory that the runtime had released resident again.

## A lock on every path

An execution trace of a gateway with one fleet, on a machine whose other cores were busy, showed its loops blocked for 2.1 s in 2 s on one chain of locks.
`GetPath` held the relay's mutex while it waited for that of a UDP session, which a reader holds while it decrypts and sends a batch. Every `Send` needs the first too, so the main loop lost 14 % of its time.
A session now publishes its status under a mutex of its own. The gain was not measured.

The same profiles showed event queries sending the cursors of all 260 shards to each, which took 4 % of the gateways' time. Each now gets its own.

## Timers

Firing a timer sifted a binary heap of pointers, and read a cold timer at each level: 1.0 % of a gateway at ten fleets. The heap now holds the deadlines itself, with four children for each node.
`BenchmarkPeriodicTimers` went from 1,183, 842 and 846 ns to 559, 558 and 525, in alternating runs on a busy machine.
