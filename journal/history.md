# History on disk

## Problem

Events and finished streams lived in each shard's state machine, limited to 16,384 of each. Of 18,000 streams that expired together, 1,616 left no event and no record.
An idempotency key went with its record, so a repeated command ran twice. Repeats of a refusal raised the count of an event that a follower had already passed:
it saw 680 of 3,599.

## Options

Only the last was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| A higher limit | Memory and every checkpoint grow with 30 days of traffic |
| A database as part of the state machine | Needs its own snapshot transfer, scrub and repair, in step with checkpoints. `Apply` would read the disk to find a key |
| Batches as log payloads, scanned for each query | No new store, but each keyed open would read 30 days of batches |
| Batches as log payloads, and a local index that is only a cache (chosen) | Wiped replicas, moves, power loss and damage are already solved for payloads. The index needs no durability of its own |

The index is bbolt. Pebble has checksums and a bounded cache, but brings 29 modules into a binary that spacecraft run too, and background goroutines. bbolt has two
drawbacks, each with one remedy:

- Its mapping counts as resident memory. The file is open only during a call, and a scan reopens it every 256 rows.
- Its pages have no checksum, so a flipped bit in a key would read as "key not used". Each row has a CRC, and a lookup verifies the rows on both sides of its position.
  A test flips 400 single bits, and none hides a key.

The simulator uses a B-tree in memory behind the same interface. It loses it at each crash, so every seed with a crash exercises the rebuild.

### Pebble, a second time

The row checksums [missed a stale page](bugs/ops-6.md), and their replacement parses bbolt's private format in 216 lines. So Pebble 2.1.7 was tried as a dependency, but no table was built on it.

| Finding | Consequence |
|---|---|
| A program that only opens it has 24 MB and 30 further modules, one of them in C | 140 CPU-seconds more for a first `go run ./cmd/passvpn demo` |
| From its source, not run: a failed write of its log or manifest is fatal, and opening a database writes | A gateway with a full disk would exit or list no history. Today it refuses traffic, and still answers |

### bbolt's own checks

Could bbolt's public API give the same protection? In a file of 110 rows from two transactions, each of 18 pages got the content of each other one in turn, as a stale or misdirected write would do.
A child process with `debug.SetPanicOnFault` and bbolt 1.5.0 then looked up every key. Of the 306 cases:

| Reader | Right answers | Error or recovered panic | Rows missing, without an error | Fatal error | No result in 3 s |
|---|---|---|---|---|---|
| Lookups alone | 170 | 30 | 100 | 6, each a stack overflow | 0 |
| `Tx.Check` first | 153 | 133 | 6 | 6 | 8 |

A child process would contain the last two columns, but a missing row repeats a command, and `Check` reads the whole file, so it cannot precede each lookup. Checksums of rows were the first design, and missed a stale page.
Checksums of an opaque file would need all 6 GB read for each call, because only the format says which pages bbolt will read or has written. A rebuild is already the remedy, but something must first notice the damage.

The parser stays until a library has checksums, and only reads on a full disk.

## Keeping `Apply` free of reads

| `Apply` needs | How it gets it |
|---|---|
| The stream with a key, or a dependency | The leader looks it up first, and logs it with the open. It repeats the lookup if a batch was archived meanwhile |
| The stream of a late command | The command fails without effect; the leader logs the record, and repeats it |
| Whether a payload's stream is finished, when an old disk reports it again | A bitmap in memory, one bit for each stream. A lookup would have reordered reports |

Replicas replay the log from different checkpoints. After an upgrade, one would have applied an entry by the old rules and another by the new ones, and their
event sequences would differ for good. So a command has a revision. The replay of old commands at first evicted nothing, and a flag in each open repaired the one known
difference, an idempotency key. A payload's stream that was reported again was a second one. The replay now evicts exactly as 90501a9 did, and the flag is gone.

A batch that was damaged on every replica blocked a rebuilt index, and with it every keyed open, until it expired. Skipping it after a timeout would repeat a command whenever the one
good copy was only unreachable. So it is skipped only after each member has answered that its copy is damaged too.

## Numbers

`BenchmarkFindStreamByKey`, 200,000 streams with a key, a label and one event each, at a load average of 170 on 32 cores:

| Quantity | Value |
|---|---|
| Lookup, with open and close | 172 us |
| Indexing, and so a rebuild | 23,000 streams/s |
| Index | 1,195 bytes a stream |
| Log, for these very similar records | 63 bytes a stream |

On a small local cluster, 32 clients opened and cancelled keyed streams at 600 to 1,000 a second (load average 55 to 100, one run of the release):

| Version | Gateways' RSS in MiB after 20,000 streams | After 60,000 | After 100,000 | Kept of 60,000 |
|---|---|---|---|---|
| `90501a9` | 132-193 | 205-290 | not run | 49,152 |
| On disk | 275-357 | 366-369 | 375-393 | no eviction |

One gateway's live heap was 37 MB after 60,000 streams and 44 MB after 100,000. So RSS is higher in such a burst, and then flat, near the collector's 400 MiB limit. Indexing made 23 % of the garbage;
the two versions differ in much else too. The heap profile also found a leak: a compressed batch kept the capacity of its input while the payload cache counted its length.

The default quota of 5 million events is two streams a second for 30 days, or about 6 GB of index. One million was the first choice; a health check once a second would have
locked its customer out in 12 days.

## A cost that the simulator found

A batch keeps its log segment alive until it is copied out, which takes three checkpoints. At seed 103 a pass record filled the last segment 95 s after the traffic had settled, and
the check that only one segment remains timed out 5 s before that copy ended. The check assumed that nothing is retained. It now accepts that one segment, on gateways only.
On a busy gateway, the same effect frees a segment that holds a batch about 60 s later than before.

## Left open

- A batch that is damaged on every replica blocks history queries and keyed opens of its shard until it expires. Skipping it could run a command twice.
- A gateway can become leader before its index is rebuilt.
