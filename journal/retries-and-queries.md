# Retries and queries: what bounds each

**Problem.** Four bugs of release 0.4 had one shape: work that was still queued was sent or proposed again, so a backlog multiplied itself. This page has the two windows that replaced that, and a review of the other loops, by reading.

## The window for calls

| Option | Result |
|---|---|
| Credit from the call until its reply, as reads have | Not built. The reply follows the commit, so behind a lagging follower the uploads would wait at their gateway, where the leader cannot save their pieces, and would stall |
| A receipt from the peer | Not built. A gateway of 0.4 sends none |
| **Hold calls in the router until the local send queue is short** | Chosen. It needs no message, and the simulated network has the same measurement |

With 900 uploads at 100 Mbit/s, the gateway dropped 1 message instead of 130,000, and another customer's slowest upload took 1.2 s instead of 16.

The pieces of waiting uploads could not join the bulk window, because they must not wait for a follower or behind their customer's large bodies. They have a second window on the same budget, so no threshold or signal was added.

## Loops that repeat work on a gateway

| Loop | What bounds it | Admission |
|---|---|---|
| `Router.repeatCalls` | Once for each loss or change of leader. Calls in the send window are skipped, the leader ignores one that it has, and long polls move 128 in 10 ms | The send window; the leader's fair queue |
| `bulk.Proposer`, pieces | One for each upload until its commit | The progress window |
| `bulk.Proposer.retries`, `chunkQueues` | A check every 10 ms; nothing is proposed until it passes | The bulk window |
| Blob chunks | 8 for each upload. No timeout while the leader is heard | The limiter, and both windows |
| Datagram batches | One in flight for each customer and spacecraft, proposed 32 in a turn | The limiter, and the customer's share of pending datagrams |
| Reads from a leader | One for each reader. A failed read of the disk is repeated after 100 ms, until its call ends | The read window, except probes of up to 16 KiB |
| Reads of the history | One for each call, after 20 ms or 1 s, until the call ends | The caller's; scans also `ScanQueue` |
| Local events | One command in flight for each spacecraft | Delayed by 10 ms for each event of overload |
| Opens that wait for inherited credit | Every 100 ms, for up to 3 s | The limiter |
| `writerTable.starved` | 256 blocked writers of a queue every 100 ms, and the rest every second. Polling all at the first rate took 0.8 cores for 14,000; this is an eighth of those polls | None |
| Offers of streams to an edge | One notice a second for each unattached stream | **None** |
| Attempts of a job | One at a time, with a delay that doubles to 5 minutes | The limiter |
| `leadertask.Runner` | One task for each record, and 5 s after an error | That of the task |
| The Go client, webhooks | One attempt at a time, with delays up to 0.5 s and 1 minute | That of the request |

## Queries over all shards

| Query | What bounds it | Admission |
|---|---|---|
| Events, latest events, streams | [The lazy merge](queries.md). Each ends with its client | The limiter; one scan at a time for each customer |
| Pass reports, usage | The retained records of the selected spacecraft. **Not the limit** | The limiter |
| Queues, for `status`, `passes` and metrics | One summary for each spacecraft | The leader's fair queue |
| The backlog, for a plan's impact | All pending streams, which the answer needs | Operators only; one scan at a time |
| Connections of a device; devices of a gateway | Their indexes | None, since a takeover waits for them |
| Blobs that records refer to | All records, for each customer every 5 minutes | **None** |
| Records of jobs; keys for a backup | Reviewed with the bugs volume-5 and volume-2 | The leader's fair queue |

The rows in bold grow with the state and not with a backlog of their own, so they do not amplify overload. They remain to be bounded.

## The life of a key, and the time for which its call is repeated

| Call | Repeated for | Its key lasts |
|---|---|---|
| Open with a durable or transient key | Any time | 30 days, or one day |
| Any other open | 100 s, or any time in a paused gateway | 10 s after its stream, so [the leader checks the call's age](bugs/0.4-core-3.md) |
| Append, progress | Until its attachment closes | Offsets never repeat |
| Datagram batch; local events | 30 s; any time | Until 4,096 other senders have used the queue. A sender is a process and a customer |
| Change of priority | 5 s, and the client's retries | The stream's last few requests |
