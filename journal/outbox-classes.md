# Priorities, order and lifetime of outbox files

## Problem

An urgent file of 2 MB missed its pass behind 200 MB of routine scenes. It could wait in five places: the agent's one goroutine, its settle time of 10 s,
the queue on board, the inbox's share on the ground, and the collector's rounds. The agent also stopped at 512 unconfirmed parts, which is a tenth of a fast pass.

## What each place got

| Place | Change |
|---|---|
| Agent | A scanner and a writer for each priority. The writer blocks for a whole gap, so the scanner cannot share its goroutine and still count the backlog |
| Settle time | An expedited file without a writer is sent at the second scan, after 0.1 s, but removed only after the whole settle time. A writer that reopens it then causes a second version, and no split file |
| Link | The inbox's port gives the priority, so neither the edge nor the link changed |
| Both queues | One function, `admission.LimitInboxUsage`: bulk files stop at 13/16 and normal ones at 14/16, of bytes, disk and streams |
| Ingest throttle on board | It counts only the bytes that go first |
| Collector | One for expedited streams and one for the rest |

The agent's 512 parts had a second effect: they kept half of the queue on board free for replies. Without them the outbox fills any queue, which is why normal files leave room too.

### The room must not depend on the pause

**Invariant.** Bulk files never take the part of the ground's share that is kept for higher priorities. Only the pause kept it, and that is computed every 250 ms from committed bytes.
At 100 Mbit/s and a share of 32 MiB, bulk files passed their 26 MiB by 0.8 to 7.7 MiB. On busy cores an expedited file of 2 MiB then waited for ever, in 8 of 20 runs of
`TestFilesOvertakeBulkFilesThatFillBothQueues`. The link now checks each segment against the priority's limit, counting the bytes on their way to the log, as it already did for the whole share.
The excess was then at most 0.4 MiB, and 30 of 30 runs passed. Bytes that wait in memory for a bucket are not counted, so a failing store can still pass the limit by those.

## Order and lifetime

The agent hands a file to the spacecraft at once, in a gap. A rule that only the agent applies therefore changes nothing until the queue is full. Options, none built but the last:

| Option | Why not |
|---|---|
| Hand files over only during a pass | A file that is handed over just before LOS outlives its lifetime, and the pass depends on the payload's speed |
| Abort the stream when the lifetime ends | An agent that exits would discard the queue too, and the payload may be off |
| Both values in the port, with the last stream first | A lifetime fits 10 bits. The order does not: an agent must hand over the newest file first when the queue is full, and last when it is not |
| The spacecraft's leader reads the stream's header | Chosen. It costs one read and one commit, and only for streams whose port says so |

## Backlog

The agent keeps every file until it is confirmed, so its count includes the spacecraft's queue. It sends that as a stream, which the shard's leader turns into a record and events.
Only one report is unconfirmed at a time, so a gap queues one. A chunk of the link would also cover other streams and a payload that is off, but not the files that have yet to leave the payload.

## Limits

The default downlink limit is three quarters of the disk, within 16 and 256 GiB, so memory grows only where a disk and a backlog do. From 256 unconfirmed streams the agent
fills each with 8 MiB, so 84,000 files of 1 MB need 10,000 streams. It has at most 26,624 connections, because Linux has 28,232 ephemeral ports.

## Measurements

The real agent on a simulated payload, with the nodes as processes and their data in memory. Times run from the rename into `outbox/expedited` to the file's removal, and include a settle time of 0.2 s.

| Load | 2 kB | 2 MB | 10 MB | Target for 10 MB |
|---|---|---|---|---|
| 50,000 bulk files of 4 KiB and 2,000 normal ones of 1 MiB, at 100 Mbit/s | 0.25 to 0.30 s | 0.46 to 0.56 s | 1.06 to 1.22 s | 3.2 s |
| 4 GiB of bulk files at 1.6 Gbit/s, with and without a recorder | | | 0.35 to 0.41 s | 2.1 s |

A bucket had those files at most 0.5 s later. A file that was written in the gap was confirmed 0.4 s after the plan opened the pass.

84 sparse files of 1 GB gave 5,003 unconfirmed streams without a backhaul. The spacecraft peaked at 154 MiB, about 8 kB of live heap for each stream, and the next pass confirmed them all in 1.7 s.
No run had 84 GB of incompressible bytes; the largest had 9.7 GB.

## An agent that restarts (outbox-1)

A restarted agent sent every unconfirmed file again, although the spacecraft still had it queued, which could repeat the whole queue. The cause is that a confirmation existed only as the FIN of one connection.

**Invariant.** What became of a complete stream outlives its connection.

| Option | Verdict |
|---|---|
| Cancel the old streams | It starves a payload that is on only briefly |
| Ask the ground in a small stream | Small streams overtake the files, and the ground cannot tell a waiting stream from a lost one |
| Keep the stream on board until an agent claims it | A sender that never returns holds a slot on both sides for 30 days |
| A token in the stream's header | The spacecraft frees the header once the ground has it, so the token needs a stored field, and a disk read for each stream |
| **The spacecraft names the stream, and keeps its receipt in memory** | Chosen. No format changes, and a lost receipt only repeats bytes |

The agent records each stream's key, with the path, time and digest of its files, after its last write. A new agent polls those keys, and compares the digests before it deletes anything.

A first idea inferred the confirmation from the ground's close. But a close carries only a number, and also follows a cut. So the spacecraft now withholds the end of the connection until the inbox has answered,
and the ground sees no difference. The first test also failed because two records had one path and time, with different digests: the test imitates a payload without a real-time clock.

`TestRestartedAgentRepeatsNoFileThatTheSpacecraftHasSaved` has two restarts of the agent and a kill of the spacecraft. The later agents open 1 stream, for a changed file, and 8 without the records.
A repeat remains if the spacecraft restarts between a confirmation and the agent's return, and for the up to two streams of each priority that were being written.

### A lifetime across that restart

A model tester's files with a lifetime came down in a receive-only or recorded pass, and were stored. If the agent restarted before the next two-way pass, and the lifetime ended meanwhile,
all 6 got `file_expired` and stayed on board; without the restart, none did. **Invariant.** A file expires only after its streams have ended without a confirmation.

Two places broke it. The spacecraft dropped the receipt at the stream's deadline, although that cut is conditional until the ground reports. And the new agent checked the lifetime before it looked for an earlier stream.

A payload's disk that is wholly full takes no stream record, so a restart then repeated those streams (160 MB of 160 MB in that test). The records now use half of the agent's reserve of 1 MiB,
which holds about 128 of them. `file delete` needs the other half to free that disk.

### An expiry that is in doubt

That fix relied on a record and a receipt, and either can be lost. All 6 files arrived and still got a plain `file_expired` in each of three runs: with a full disk and an agent's restart,
with a restore, and with a spacecraft that restarted while the agent was off. **Invariant.** The event denies an arrival only if the agent can prove that there was none.

Writing the record before the stream's last byte would stop a full disk from being freed, and covers neither of the other two cases. Durable receipts would not cover the restore.
So the default is now doubt, which needs no storage: the file was there when the agent started, or a written stream failed without the receipt *unsent*. The cost is that a file
which expires across any restart of the agent is `unconfirmed`, even if it never left. Afterwards the full-disk run had no expiry, the other two had 6 of 6 `unconfirmed`, and a run without a pass had 0 of 6.
