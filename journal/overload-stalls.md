# The stalls of an overloaded gateway

**Problem.** With [the limiter](overload.md), the `overload` scenario kept its promises, but missed its targets: an answer took 2.6 s, goodput was 0.77 of the peak with a gateway down,
recovery took 15 s, and a light customer's command up to 3 s. Goodput came in dips of 3 to 5 s, at each ramp and after the kill.

## Method

Three gateways had one core each. `perf record -C` sampled those cores for the whole run, and its samples were classified for each second, beside the history's ACKs and a log of the limiter.
Listing one core's samples in their order showed the scheduler's time slices, which no profile does.
Other work kept the machine's load average between 100 and 300, and unit costs varied by half between runs. Each row below is one run, so only large differences and the profiles mean anything.

## Where the time went

Percent of one core, summed over the gateways, before any change.

| Seconds | Saved a second | Page faults | Collector | Checkpoints, snapshots | Merges | Socket readers | Idle |
|---|---|---|---|---|---|---|---|
| 60 to 63, steady | 43,000 | 0 | 0 | 0 | 1 | 35 | 116 |
| 31 to 34, the ramp to 2 times | 9,400 | 98 | 30 | 26 | 2 | 38 | 16 |
| 64 to 66, after the kill (two cores) | 9,200 | 0 | 0 | 0 | 17 | 52 | 0 |
| 73 to 75, one down (two cores) | 11,000 | 43 | 44 | 10 | 4 | 30 | 12 |

A steady write took 41 µs, so the dips were not the cost of writes. They were background work, multiplied by three mechanisms.

- **The Go scheduler.** On one processor it preempts after 10 to 20 ms. A commit passes through about ten goroutines, and each waited for a whole round of the collector, the checkpoint and the loops. Commits took 0.6 to 1 s with an empty window.
- **Bursts start their own background work.** New streams make a checkpoint due, whose garbage starts a collection and touches new pages. A page costs 3 µs on this virtual machine, and about ten times that if its host has reclaimed it.
- **Overload is dearer than service.** A write that waits is retransmitted up to three times, and one behind a closed window costs about 60 µs. Writes that would have taken 0.6 of the cores kept all three saturated for ten seconds.

## Changes, each on top of the last

| Commit | Change | Longest answer, s | Down: of the peak; command p99, s | Recovery, s | By itself |
|---|---|---|---|---|---|
| `df1460c4` | Before (two runs) | 1.9; 3.2 | 0.69; 2.1 and 0.94; 2.4 | 14 | |
| `b1e54030` | A checkpoint reuses one buffer, and sizes its snapshots by their extents | 2.0 | 0.88; 2.4 | 13 | Checkpoints had been 15 % of all allocated bytes. Snapshot buffers remain |
| `0073a6a5`, `0aa53e92` | Snapshots yield. Merges follow new extents, or else a fixed rate. A closed window keeps its size | 2.7 | 0.96; 2.7 | 6 | Reopening takes one tick, where growing again took 2 s with idle cores |
| `4b4b8a3c` | A loop yields every 2 ms, and a socket's reader does not | 2.5 | 1.00; 2.1 | 15 | Packets dropped at the sockets: 54,000 to 9,000 |
| `1d6b47ed`, `70c2b5c3` | The commit delay comes from Little's law. Inherited merges run at 160 a second | 2.3 | 0.86; 1.4 | 2 | The window had grown to 17,000 while one leader was slow, since only finished commits counted. In the same ramp it then stayed below 7,000. Merges in the recovery: 20 to 60 % of a core, then 5 to 30 |
| `0f6c97a3` | The target delay is 0.1 s and four round trips, not 0.2 s. A reader may run within a long turn of its loop | 2.5 | 0.86; 0.8 | 2 | A light command's p99 at 4 times: 0.37 to 0.23 s, and 0.75 to 0.33 s while the gateway returns |
| `4f0b8bc5` | A queue holds one window. Windows close only while their reopening is overdue | Disturbed | | | The throttle ends 2 s after the backlog, where it had lasted until the kill |
| `6502667f` | Replies to appends stay encoded | | | | 3,233 to 2,771 bytes for each write (`BenchmarkSmallWrites`, 30,000 a second) |
| `d199e2ca` | A saturated gateway postpones a checkpoint by up to one interval | 1.6 | 0.91; 1.2 | 11 | No checkpoint in the ramp to 4 times or in the outage, where each had taken 10 % of a core for 5 s |
| The same | Seed 2, on a disk, drained and valid | 1.5 | 0.91; 0.7 | 1 | |
| `7feb3907` | Seed 3, at a base rate of 50,000 and 2 writes a second, drained and valid | 1.4 | 1.00; 0.9 | 11 | Latency was normal from 2 s on, except for one second with commands of up to 0.19 s. Its cause was not found; a collection and the log's compaction fell at that time in other runs |

The price of the postponement is that a gateway that is killed under load may replay twice as much log.

**A follower that stayed behind.** The recovery of 11 s was a snapshot, 20 s after the gateway's return. A busy shard omits appends that carry only a new commit index. Once a follower has lost all 256 appends in flight,
Raft's probes look the same, and each has a newer index, so all were omitted until the shard paused. `7feb3907` sends an append whenever the follower has not been sent all committed entries.
My first guesses were that the snapshot's goroutine starved, and that stale appends blocked the queue.

## What failed

- **Pacing the collector by its cost** (`b1e54030`, removed by `ccf844e8`). The heap grew by 100 to 400 % of the live data, so that the collector took 5 % of the CPU time. It saved as much in page faults as it added in collections,
  peak RSS was 1.8 to 2.8 GB against 2.4, and a steady small write cost 3 % more.
- **Huge pages,** again. Writes cost about a tenth less, and page faults twice as much.
- **Three processors on one core,** so that the kernel preempts instead. The gateways were 82 % busy at 1 times, instead of 38 %.
- **Refusing new work by the age of the oldest request.** A queue that fills for half a second at four times its service rate then refuses until it is empty, and the shares became unequal. Its length is the better signal.
- **Yielding while the loop's lock is held.** The reader then waited 0.3 s for a long turn. The turn and the callbacks now have a lock each.

## What stands in the way

- **A collection** takes 0.5 to 0.6 s of CPU time for 50,000 streams, which is a quarter of the only core for 2 s, every 15 to 20 s. Goodput falls to a third meanwhile, and every answer above 1 s coincides with one.
  No allocation site is above a sixth of the garbage. With more cores, the collector has its own.
- **The ratio to the peak** is about 1 less the mean backlog divided by the phase's 15 s. Two gateways reopen 20,000 to 28,000 windows a second, so 48,000 streams are about a second behind, and the ratio cannot be much above 0.93.
  A collection just before the end of the outage, or before the start of the peak, can take it below 0.9.
- **A third of the streams are refused at their SYN,** because a new stream costs as much as eight writes. The gateways so carry about 48,000 writes a second at "4 times".
- **A small write** costs what it did: 88 and 93 µs at 10,000 a second, against 77 and 95 before, in alternating runs on the loaded machine. Sending the ACK is 13 % of that, applying it on three replicas 13 %, and the rest is flat.
  80,000 a second in 20,000 streams take 2.9 cores (36 µs each), so the gateways are saturated: all are saved, at a save p99 of 1.3 s and with pauses.
- **One fleet's failover** on gateways of one core is limited by CPU time. With the downlink saturated in 12 of 20 passes, three gateways took 1.6 cores. Both survivors were then saturated for 4.5 s, which was the longest stall.
  Handshakes, merges and a collection took about 0.5 s each, and the rest is spread over downloads and rebuilds. The full fleet starved the runner on the remaining five cores.
