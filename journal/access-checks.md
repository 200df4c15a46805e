# Access checks on a gateway that may be stale

## Problem

A gateway judged a request by its own registry, and leaders checked the token only when a call began. A paused or partitioned gateway so
accepted a revoked token ([access-14](bugs/0.4-access-14.md)), refused a new one ([access-12](bugs/0.4-access-12.md)), and omitted names ([access-16](bugs/0.4-access-16.md)).

## Options

None of these was benchmarked. They were compared by reading.

| For | Option | Outcome |
|---|---|---|
| Appends | Put the token into each element of a shared call | Rejected at first, for its wire format. Chosen [once it was timed](write-cost.md#writes-and-live-reads-through-the-api) |
| | Give an API append its own call, whose header already has a credential | Replaced. The tunnel's writes, which are most, still share calls |
| Reads | Check the token on a timer, after the read | Rejected: bytes that are produced within the interval still escape |
| | Ask the leader again when a chunk passes the saved length of the last answer | Chosen. It batches itself: the slower the check, the more bytes it covers |
| Refusals | Trust `HasQuorum` | Rejected: it is true for 1.3 s of a partition, and as a paused process resumes |
| | A barrier for each request | Rejected: a caller without a token could cause any number of commits |
| | Barriers that requests share, 20 ms apart | Chosen. Status pages reuse one for 500 ms, the interval at which a running request checks its token |

A leader rejects a credential that precedes any narrowing of its account, even one that still allows the call. With a credential on every append,
that would have interrupted most running uploads at such a change. So an append or a read repeats the call once its gateway has caught up.

## The lookups of an upload

An upload waited for four commits, of which two were the barriers of its lookups ([leases-3](bugs/0.4-leases-3.md)). A barrier proves that the leader which checked the token is current.

| Option | Outcome |
|---|---|
| Only one deadline for the request | On paper: it keeps the 8 s, but turns slow successes into repeats on a full path |
| Attach first, and authorize from the reply | Rejected: an attachment takes credit on a stream that may be another customer's |
| Return the stream with the reply to an append | Rejected: every append would carry it, and the estimate of a finished upload must be logged before it is reported |
| **Lookups without a barrier, next to a commit with the credential, and one deadline** | Chosen |

The first lookup supplies only fields that never change, and the attachment now carries the credential. A missing stream and a refusal's `saved_bytes` still wait for a barrier.
A deposed leader and a stale gateway can together give a revoked token the `conflict` that says that its own stream is a TCP connection or no pull.
The last lookup omits its barrier only directly after a commit of the stream, and repeats with one if the answer lacks that commit.
