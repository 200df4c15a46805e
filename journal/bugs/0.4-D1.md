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

**Still unknown.** Whether the original runs had these causes. D1's replies had stopped altogether, which no run here showed.
