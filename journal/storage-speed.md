# Speed of the storage path

## Problem

With three gateways on one disk, the standard workload saturated the log. Connections then waited seconds for their first commit,
and the uplink starved for its send limits. The `ingest` scenario isolates that path: about 190 MB/s, 23 CPU-seconds for each GB,
and up to half a second for a 256-byte write.

All figures come from 8-core virtual machines on which the clients and all three gateways share the cores and one disk. The hosts
are shared: one unchanged program gave 213 and 303 MB/s a minute apart. Compare only within one table. The runs of this page
stopped before the drain, so only those in [performance.md](../docs/performance.md) were checked to the last byte.

## Changes, in order

Three alternating runs of each. Every row includes those above it.

| Version | MB/s | CPU s/GB | Small write p50, ms | p99, ms |
|---|---|---|---|---|
| Before (6f3de1d) | 202, 183, 187 | 22.1, 23.6, 22.6 | 150, 188, 90 | 501, 517, 243 |
| Direct I/O and batched TLS writes | 248, 268, 242 | 16.9, 15.7, 16.7 | 148, 85, 105 | 448, 191, 312 |
| Own WireGuard server ([tunnel.md](tunnel.md)) | 297, 320, 266 | 12.0, 11.4, 12.7 | 158, 135, 115 | 379, 362, 335 |
| Bulk window and deferred messages | 312, 308, 288 | 12.3, 12.1, 12.8 | 24, 25, 25 | 55, 117, 68 |

Each change by itself, from fewer runs:

- **Direct I/O:** 238 to 301 MB/s, 18.6 to 14.6 s/GB (one run each). Filling the page cache cost `dd` 4.3 to 5.2 CPU-seconds for each GB, against
  0.15 to 0.3 with `O_DIRECT`. These guests probably fault in each new cache page from the host, so expect less on bare metal. Padding each batch to a
  block would have changed the format and made every small commit 4 KiB. Instead the partial blocks at both ends still use the cache.
- **One system call for a batch of TLS records:** 301 to 330 MB/s, 14.6 to 12.3 s/GB (one run each).
- **Bulk window:** p99 198 and 234 ms to 57 and 52 ms; 303 to 337 MB/s (two runs each). The log already shared each batch between
  groups, but Raft commits in order, so a command waited for all TCP windows of its own shard. Large payloads now wait before they are proposed.
  The window is 2 MiB plus 200 MB/s times the shortest commit, so that distant gateways keep their throughput; that term is calculated, not measured.
- **Deferred commit indexes and acknowledgements:** no gain above the noise in this scenario, where nearly every entry has a payload. By count, it saves
  two of the four messages between leader and follower for a commit without a payload. A commit of a payload is still announced at once, because followers serve reads.

## Wrong guesses

None of these raised throughput by more than the noise.

| Guess | MB/s without | MB/s with | Kept |
|---|---|---|---|
| Keep the payload cache across checkpoints, and buffer TLS reads | 320, 311 | 315, 299 | The cache only: emptying it caused disk reads |
| The cache, and one 3 MiB direct write for each batch | 320, 311 | 329, 336 | No: on a second machine, 246 and 283 against 303 and 213 |
| The cache, and a bulk window of 4 MiB | 320, 311 | 314, 291 | No |
| Collect at 100 % instead of 400 % (peak memory 231 to 248 MiB, not 418) | 450, 371, 315 | 390, 308, 339 | No |

`dd` of zeros suggested a disk of 1.0 to 2.1 GB/s. Three writers of random data got only 310 to 418 MB/s each (150 to 236 through the page cache).
The path had reached the disk's limit, which is why those guesses failed. Measure the roofline with real data, and first.

Overwriting an existing file was 1.1 to 1.4 times as fast as appending, with `dd`. Segment reuse was not built: recovery would have to
tell stale records from damage in every segment. A separate log for small commits was not built either; it could save at most one batch.

What remains in the profile: system calls 26 %, AES-GCM between gateways 14 %, copies 12 %, ChaCha20-Poly1305 8 %, CRC-32C 5 %.

## Small writes beside bulk, again

Timestamps at each stage showed that a 256-byte write spent 16 of its 22 ms between `Append` and its sync, although a batch took 5 to 6 ms. Each group got an equal share
of a batch, so the bulk records ahead of the command in its own group needed several batches. Small records now take their predecessors along.
Three alternating runs of each on one machine, stopped before the drain; the last three rows ran later, beside 380, 354 and 356 MB/s for the chosen row.

| Variant | MB/s | p50, ms | p99, ms |
|---|---|---|---|
| Before | 396, 357, 385 | 21, 21, 20 | 71, 65, 79 |
| Small records first (chosen) | 373, 368, 371 | 15, 15, 15 | 44, 43, 43 |
| Small records first, then strict arrival order | 313, 361, 325 | 16, 12, 13 | 43, 27, 39 |
| Before, with one 4 MiB write for each batch | 364, 379, 368 | 24, 20, 24 | 85, 40, 80 |
| The same, with huge pages and `fdatasync` | 411, 423, 407 | 22, 19, 21 | 81, 57, 99 |
| All of these, and a bulk window of 1 MiB | 360, 389, 392 | 13, 11, 11 | 43, 31, 27 |
| Chosen, with `fdatasync` | 360, 350, 347 | 15, 16, 16 | 44, 44, 35 |
| Chosen, with batches and a window of 4 MiB | 385, 376, 357 | 24, 24, 26 | 70, 51, 94 |
| Chosen, with a 4 MiB buffer of huge pages | 385, 393, 375 | 15, 15, 16 | 58, 49, 43 |

Huge pages gave about 7 % for 30 to 45 MiB more peak memory in the prototype, and were left out. Only the chosen variant is in the history.

**Preallocation and reuse**, measured with three writers of synced 2 MiB blocks for 8 s: appending gave 418, 424 and 456 MB/s each; after `fallocate` 424, 420 and 460; overwriting one
32 MiB file 598, 592 and 606. A growing backlog frees no segment to overwrite, so neither was built. For 4 KiB, overwriting saves 0.3 ms of 0.55. A test of 1 s had suggested 750 to 1,000 MB/s.

**A wrong guess.** Later builds had a p99 of 150 to 230 ms, all in the first two seconds, and twice stayed at 217 MB/s. Page faults of a growing heap were suspected; touching the memory first changed nothing.
Bisection led to running a gateway on one processor until it is busy, which is now off by default ([gateway-cpu.md](gateway-cpu.md)).

**Separate machines.** There a small write spent 4 of 79 ms in the log, and most of the rest between machines. A small append follows its group's earlier appends on the bulk connection,
behind those of all other groups. A bulk window that shrinks with the measured commit rate should shorten that queue; it was not built.

## A fast downlink

`link-fast` reached only 0.69 to 0.83 of its downlink on 8 cores, with either kind of I/O. The processes together need over five cores. The spacecraft's ingest throttle also counted
bytes in flight as backlog, and at 150 MB/s those alone exceed its 64 MiB. They are now left out. With that change and 32 cores, the yield is 0.93 to 0.95.
The two causes were not separated: on 8 cores the change raised only the last 10 s of the pass, from 111 to 141 MB/s.

## Keystrokes

The echo beside a saturated uplink took 224, 229 and 206 ms at p99 on a 120 ms path, of which 42 to 60 ms is the radio's queue. A shorter queue for everyone
would risk yield, so it is 18 ms shorter only while a stream sends further writes of at most 128 bytes: on a quiet 32-core machine, p99 fell from 211, 208 and 207 ms to 191, 192 and 195 ms.
On 8 cores shared with three other clusters it was 530, 247 and 202 ms; the queue also deepens after delays.

## A full disk

Only a checkpoint deletes segments, and a checkpoint needs space. Admission kept 8 segments free, but released downlink bytes stay on disk for 5 to 10 s, which is more. A run on a small disk
stopped for good. A `reserve` file now gives its space to the checkpoint, and checkpoints run early when space is low. A follower whose disk is full of live
payloads still needs an operator; the other two replicas serve meanwhile.

## Trade-offs

**Payloads inside Raft entries, or beside them: measured.** `BenchmarkCommit` with and without `-payload-in-entry`: one replica, 2.1 GB in 256 KiB
proposals, three alternating runs. This favours the inside variant, whose state machine would also have to write each byte a second time.

| Payloads | MB/s | CPU s/GB |
|---|---|---|
| Beside (chosen) | 528, 527, 514 | 1.05, 1.08, 1.06 |
| Inside | 256, 276, 253 | 3.7, 3.4, 3.7 |

**Retransmission alone, or repeating commands: measured in virtual time.** From AOS to the arrival of a waiting command, with a 120 ms round trip and 500 seeds for each cell. Two repeats cost about 400 bytes for each command, and stay.

| Loss | Retransmission alone: p95, p99, worst | With repeats |
|---|---|---|
| 1 % | 0.107, 0.107, 0.347 s | 0.107, 0.107, 0.167 s |
| 10 % | 0.313, 0.511, 0.627 s | 0.133, 0.167, 0.627 s |

[pass-yield.md](pass-yield.md) compares retransmission with coding for the last round trip of a pass.

**Storing the downlink three times, or passing it straight to a client: first only reasoned.** In `link-fast`, the logs take 11 % of gateway CPU, and connections between nodes 25 %,
part of which would remain. So passing through might save a third of the CPU, and most disk writes. It cannot raise the yield, which is within a point of the framing limit. It would need a second delivery path, and a
switch to storing whenever a client slows down or leaves. Bytes in flight to a client at LOS would still have to be stored, or wait for the next pass. It becomes worth building
where disk endurance is the limit: the whole fleet's downlink writes 9.45 TB a day to each disk.
It was later built, and is the default: [downlink-pass-through.md](downlink-pass-through.md).

**Netstack, or a TCP sender on the log: profiled.** Netstack no longer receives ([tcp-termination.md](tcp-termination.md)). In `link-fast` its write path takes 7 % of gateway CPU, and no other part of it reaches 6 %, so no replacement was built.

## Not explained

In the first of two rebuild runs, one download halted for 16.5 s from the moment of the wipe. No promise was broken. That build still used wireguard-go's device
on the gateway; with the new server the longest halt was 0.55 s. The cause was not found.
