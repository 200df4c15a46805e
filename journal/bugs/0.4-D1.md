# D1 and H9: streams that had neither arrived nor been reported when a starved run ended

Suspected by model testers of earlier releases, whose logs are gone. **No loss was reproduced.**

**Method.** Real processes with kernel TCP, and faults under load. A CPU quota starved one role. After the drain, a checker compared each client's record with its server's and with the events.

| Starved | Drain | Runs | Result |
|---|---|---|---|
| Gateways, at 0.05 to 0.2 cores, also in the drain | Up to 247 s | 4, and 1 of release 0.4 | Every acknowledged byte arrived once |
| Gateways, until the drain | 13 and 21 s | 2 | The same |
| Spacecraft until the drain, or stations throughout | 2 and 57 s | 2 | The same |
| Six gateways at 0.06 cores, with 3,000 streams from payloads | Stopped after 420 s | 1 | 1,176 streams were reported missing. The queues still had 1,342, and delivered about 5 a second. With the quota lifted for the drain, the same seed delivered all |

The last row looks like D1: a checker that stops early calls a queued stream lost. Writers did go without an answer for up to 76 s, which is the known `B1`.

H9 came from `TestInterfacesKeepPromises`. Four runs with all processes on one CPU for a minute all failed it, nearly always because a command gave up or was refused.
One left two streams without an outcome. Both were empty, and waited for a closed port: the test had skipped their cancellation after `send` had reported an unknown outcome.
In another, a dependent's `ended_at` preceded its dependency's by 0.6 s. Those are the times at which the reports arrived, so they do not show the order on board, and that was not examined further.

## A second audit

Another model tester accounted for each stream of six starved runs with faults. The starved role shared one core with a busy loop, at a niceness of 12 to 19.

| Release | Starved | Streams | Neither arrived nor reported | Saved and still pending when the starvation ended | Last of those |
|---|---|---|---|---|---|
| 0.5 | Gateways, three runs | 1,908 | 0 | 233 | 19 s later |
| 0.5 | Spacecraft, stations and recorders | 653 | 0 | 136 | 9 s later |
| 0.4 | Gateways, two runs | 1,348 | 0 with a saved byte | 0 | |

Both symptoms appeared, without a loss:

- **A drain without progress.** The benchmark with 20,000 streams on three cores, beside a compiler, gave up its drain and reported 2,176 violations of P1. Its gateways kept losing their quorum, and never committed the drain's contacts.
  That run's streams were not followed further. Two more overloaded runs of the same workload did drain, with no violation of P1.
- **Connections that stop altogether.** Two made no progress for two minutes at a time, and finished 250 and 265 s after the starvation. Their kernels were waiting out the longest retransmission timeout, which is `B1`. None of the waiting bytes had been acknowledged.

In 142 rounds of requests and replies with faults, on connections that stayed open and then got no further traffic, every reply was complete within 9 s of the last fault.
That load did not show the stall that 698be557 fixed on that commit's parent either, so it says nothing about that suspect.

**Decision.** The known issue is removed: no starved run has lost an acknowledged byte, and a checker that stops during the starvation explains the reports. The original logs are gone, so their own cause cannot be proven.
