# Admission and credit

Written after the fact. Only the chosen design was built; the other options are reasoning. [The manual](../docs/internals/custody.md#admission) has the rules.

## Problem

A saved byte may not be evicted, so every limit must act before the ACK. Customers share a spacecraft's queue, and one of them can offer
more in a gap than the next passes carry. A TCP connection does not announce its length.

## Options

| Option | Assessment |
|---|---|
| One limit, in order of arrival | One bulk upload blocks every other customer's commands until the next pass |
| Equal fixed shares | Isolates customers, but leaves most of the queue unused under uneven traffic |
| Half in guaranteed shares, half in order of arrival, and a reserve of 1/32 (chosen) | The reserve admits a command behind the same customer's full queue |

The TCP window is reserved before it is offered, so that the edge never has to shrink it. An open stream at the limit gets a zero window and an event
instead of a RST, because it can continue once a pass has freed space.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| Idle connections filled a small queue | Each grant was limited to an eighth of the free space, but a stream could collect many grants, and credit cannot be withdrawn | The limit applies to a stream's total (`5b0f86c`) |
| Credit that a sender could not use did not count as exhausted | The threshold of 1 KiB allowed for window scaling, but not for senders that avoid short segments | 2 KiB (`aca2c71`) |
| Small streams stopped 40 bytes short of the reserve | [A scaled window is rounded down](scaling.md#a-refusal-40-bytes-early) | Credit includes one more unit |
| A refusal had no event | The status showed it before its commit, and the leader then failed | The status waits for the event |
| A limit on bytes did not limit memory | Each small write and each stream has its own record | Limits on [the index](backlog-memory.md) and on [streams](stream-limit.md) |

The `baseline` tag had 157 wrongful refusals in each run of [one comparison](standard-workload.md#second-comparison-with-all-ten-faults), and `0718183` had none.
