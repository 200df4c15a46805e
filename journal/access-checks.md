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
