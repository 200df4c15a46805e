# B5: on saturated gateways, a pull waited for 195 s

Found by a model developer, once, after a gateway fault with ten fleets. That run has no logs, so which of these causes it met is not known.

**Causes.**

- A new leader lacked bytes below a direct buffer. That was fixed just after the run.
- A stream that was stored once could stay at 0.06 of its pass's rate ([H1](0.4-H1.md)).
- A saturated gateway without free memory gave a spacecraft no credit while it held any of its bytes. A stalled client can keep those for any time, and the other streams then got no segment, whose deadline would have taken them to their leader.

**Fix.** Credit is withheld only for the bytes of streams in the subscription, which have a deadline.

**Test.** `TestStalledClientWithholdsNoCreditOfOtherDownloads`, `TestDownloadLeavesTheStoredPath`.

**Attempts to repeat it.** No pull waited through a usable pass in two later drained runs, of ten fleets on six gateways and four on three. They had ten gateway faults, most of them followed by saturation, and 462 saturated passes.
So it is closed by these fixes, although nothing proves which cause the first run had.
