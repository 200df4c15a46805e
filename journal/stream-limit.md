# A limit on a gateway's streams

**Problem.** The only limit was 32,768 streams for each customer and spacecraft. With 300 payloads that allows 9.8 million streams, or 12.8 GB
on each of three gateways at the [measured](open-streams.md) 1.3 kB a replica, before any connection.

| Option | Verdict |
|---|---|
| One count, first come first served | One customer could take all of it |
| A fixed share for each payload | A strict bound, but 436 streams a payload in that fleet, on idle gateways |
| The leader checks only its own count | Enough for three gateways. With more, a follower or the holder of the floating address can be full while no leader is |
| **A shared limit, then a guarantee for each payload** | Chosen. The guarantees sum to the limit, so the total is at most twice the limit |

A full gateway tells all others every 250 ms, and a call to open a stream says whether its caller is full. Counting only that often lets
a quarter of a second of new streams past the limit. No timer runs on an idle gateway that is not full.
The first version took the guarantee from the leader's limit, so a smaller follower was not protected. The test found it, and the message now has the limit.

The default is 131,072. With 100,000 streams on 12 gateways, each replicates 25,000, or 27,300 once a dead one's replicas are rebuilt. Even three gateways admit them all;
they then had 1,383 MiB each, so twice the limit is an estimated 3.6 GiB.

A takeover is never refused.

## Streams that payloads open

The ground cannot refuse these: the payload's bytes are acknowledged already. A spacecraft forgot each one once the ground had saved it, so with no reader a
payload could leave about 98,000 of them (128 MB) on each replica, and one customer with 60 payloads could exhaust 8 GiB.

| Option | Verdict |
|---|---|
| Pause them | Their records, which are the cost, still arrive |
| Ignore the report that opens them | The link has acknowledged it, so the next report has no addresses, and the ground would close the stream as unknown |
| A window of new streams in the link | A receive-only pass could carry only one window |
| **Refuse on board at 2,048, and let a full ground keep them counted there** | Chosen. The ground only withholds its *close*, so nothing saved is delayed or lost |

Payloads can now exceed the limit by 2,048 streams each: 0.8 GB if all 300 do. The cost: a payload gets a RST after 2,048 connections in one gap, or to a device that stays offline.
