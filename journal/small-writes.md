# Small writes, new streams, and one customer's flood

## Problem

At `90501a9`, 6,000 streams that each wrote one byte 20 times a second saturated the gateways' event loops. Every customer's saves then took about a second,
and traffic was refused as `queue_full` although its queues were nearly empty.

## Roofline

Estimates for one core, summed over three gateways; they were not measured.

| Operation | Unavoidable work | µs |
|---|---|---|
| Small write, from the service's `Write` on | A call and its reply, three applications at about ten cache misses each, a share of an entry | 6 |
| The same through the edge | And a WireGuard packet each way | 12 |
| New stream of 200 bytes | Three commands on three replicas, each in several indexes, and four calls | 40 |

## Changes, each on top of the last

`BenchmarkSmallWrites` and `BenchmarkNewStreams` run three gateway cores with real sockets, without the edge. A second customer saves a command every 20 ms.
These are medians of three alternating runs on tmpfs, at load averages of 40 to 240 from other work. Runs of one commit differed by up to four times, so only the trend is reliable.
The node transport also changed within this range.

| Commit | Change | 42,000 writes/s: CPU µs each | Their p99, ms | The other customer's | New stream: CPU µs | Streams/s | The other customer's p99 |
|---|---|---|---|---|---|---|---|
| `5c9b0d9` | Before | 65 | 315 | 200 | 405 | 8,100 | 437 |
| `a095e48` | The commands of a turn share a Raft entry | 59 | 347 | 246 | 320 | 8,100 | 705 |
| `8f1ac8b` | Each turn is shared between customers, and its calls share a message | 65 | 232 | 92 | 387 | 8,300 | 185 |
| `df46f6e` | A write's reply replaces its watch's; varints for both | 61 | 81 | 72 | 289 | 10,500 | 216 |
| `004e70a` | A busy customer's small writes wait for a 10 ms tick; a write and its FIN are one append | 58 | 112 | 70 | 258 | 13,700 | 108 |
| `e65bfae` | Merging keeps up | 61 | 59 | 38 | 261 | 12,200 | 183 |

CPU for each write hardly moved, which misled at first. A saturated loop lets a stream's writes join while they wait, so the old code did far fewer appends than writes.
The gain shows as latency.

On an otherwise idle machine with a real disk, three runs each, with 8 cores for all three gateways:

| Load | `1e133b8` | `0851611` |
|---|---|---|
| 12,000 writes/s: cores; p99 | 2.6 to 3.6; 52 to 159 ms | 1.7 to 1.9; 25 to 69 ms |
| 120,000 writes/s: p99; the other customer's | 850 to 1,160; 570 to 750 ms | 230 to 370; 160 to 280 ms |
| 300,000 writes/s: the same | 1,920 to 2,440; 1,020 to 1,240 ms | 520 to 700; 160 to 260 ms |
| New streams a second | 7,000 to 8,700 | 10,300 to 14,100 |

A request takes about a dozen turns, and each turn still admitted 256 writes, or 6 ms. `9d3e8ec` admits 48, and joins commands for 2 ms while calls wait.
On the busy machine that took the other customer's p99 from 127 ms to 41 and 65 ms at 120,000 writes a second, and to 64 ms at 300,000.

## The refusals

They came from the index of extents. Only eight merges ran at a time, each for a whole commit, and a merge joined at most 2 s of writes, so any steady small writer added extents for ever.
Merges are now limited by bytes. A node with a large index merges sooner, and across up to 1 % of the lifetime. An extent is rewritten only together with as many new bytes.
The cost is that a partly delivered stream on such a node can expire that much late; its first deadline stays exact.

## A faster gateway cost airtime

With 500 such streams for each of 12 spacecraft in a pass, uplink yield was 0.11 with 48 violations, against 0.83 and 0.89 at `90501a9`, whose slow saves had joined the writes.
The link joined them for only 160 ms, so headers filled the radio. A customer's interval now grows with its streams, up to 4 s (`40587ad`).
That applies on an idle link too (`62b7304`), since headers staged in a gap would take the pass from later traffic.
In virtual time the old link reached 0.46 at worst, so it may not explain all of the fall to 0.11.
The later runs also have `5d79984`, which gives an upload a turn while small writes keep a follower lagging.

Whole clusters with 12 passes, on an otherwise idle machine. The first run of each older commit never started. The runner called those of `90501a9` invalid, and they were 8 s longer.

| Streams | Commit, runs | Uplink yield | Save p99, s | Another customer's command: saved, delivered, p99, s |
|---|---|---|---|---|
| 6,000 | `90501a9`, 2 | 0.83 to 0.89 | 1.5 to 1.7 | 2.1 to 2.3; 2.8 to 3.2 |
| 6,000 | `c7b70c5`, 3 | 0.11 | 0.24 to 0.27 | 0.39 to 0.47; 0.72 to 0.78 |
| 6,000 | `62b7304`, 3 | 0.958 to 0.961 | 0.12 to 0.13 | 0.20 to 0.24; 0.35 to 0.40 |
| 2,000 | `40587ad`, 2 | 0.962 to 0.966 | 0.012 to 0.013 | 0.03; 0.15 to 0.22 |

## One call for many writes

At `5e3f4a6` an append cost about 24 µs on three gateways, four times the roofline, and a new stream 190 µs. [Several loops](../docs/internals/architecture.md#concurrency) and [credit](credit.md) were built beside these changes:

| Commit | Change | By itself |
|---|---|---|
| `26b9717`, `f123511` | A call carries up to 64 appends, and unanswered calls hold back more. A budget of 200 flushes a second replaces the write tick and the busy delay. Results are reused | On one loop, one idle run each: p99 at 300,000 writes/s 628 to 223 ms; a new stream 284 to 237 µs |
| `2464416` | Varints for releases, merges and delivery progress | 5.7 to 1.0 µs for each command |
| `909983c` | A leader's small writes stay in memory until they are merged | Not measured. Reading payloads from disk was 4.5 % of a gateway in the tenfold fleet |

A shared call takes only appends that cannot wait for earlier bytes, so none delays the others' reply. A single command spends no flush credit, so a lone client keeps its latency.
What remains is flat: first touches of a stream's record on each replica, maps and the collector. At 12 to 15 µs, a write is 2 to 2.5 times its roofline, but some writes still join. A new stream is 6 times.

`f1241aa` against `5e3f4a6`, one run each on 32 cores that also ran the clients. The host withheld 4 cores on average, so **these need repeating**:

| Load | Before | After | Target |
|---|---|---|---|
| 300,000 writes/s without the edge: rate, p99 | 283,000, 0.73 s | 300,000, 0.089 s, at 35 µs each | 0.05 s |
| The same by TCP | 151,000, 0.49 s | 292,000, 0.87 s; the other customer's 2.7 s | 0.05 s |
| New streams a second by TCP: the first 30,000, the next 60,000 | 8,500, 8,700 | 10,900, 12,900 | 20,000 |
| By the API | 4,100, 4,300 | 4,500, 7,400 | 20,000 |

On that machine, JetStream 2.15.3 with `sync_interval: always`, 26 streams of three replicas and batches of 500 took 270,000 one-byte messages a second, at a mean p99 of 0.11 s for a batch.
A stream of the API takes two requests and five commits in series, and about 1.8 ms of CPU.

## Floods

One customer floods, and another sends two expedited commands a second to each spacecraft. Each row is one 24 s pass at `5e3f4a6` and at `f1241aa`, with no violation.
Two or three clusters shared an otherwise idle machine. Times include connecting.

| Flood | Uplink yield of other spacecraft, after | Slowest save, s | Slowest command, s |
|---|---|---|---|
| 6,000 streams write 20 times a second | 0.969 to 0.981 | 0.56 to 0.083 | 0.79 to 0.22 |
| 2,000 new streams a second | 0.976 to 0.979 | 0.045 to 0.034 | 0.32 to 0.32 |
| 5,000 datagrams a second | 0.976 to 0.982 | 0.056 to 0.014 | **11.3** to 0.40 |
| 400 clients poll 10,000 streams | 0.968 to 0.978 | 0.011 to 0.008 | 0.14 to 0.19 |
| 20,000 streams expire together | 0.978 to 0.984 | 0.061 to 0.011 | 0.22 to 0.16 |

The two worst faults were in the link:

- **Datagrams** overtake all streams on the hop, and were charged less airtime than they took, so the spool got none. They now leave a tenth, and pause when the station reports starvation (`0c01e8f`).
  A link with only datagrams leaves that tenth idle.
- **Slow writers** were joined only above three writes in 160 ms. Under slow saves, 1,000 streams fell below that, and their headers left a yield of 0.13. A busy customer's are now all joined (`2849a76`).
