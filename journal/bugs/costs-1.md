# costs-1: a gateway takes more memory than its sizing

Closed by [overload control](../overload.md). The rest of this page predates that.

This page describes release 0.3. [A later decision](../overload.md) closes what it leaves open.

Status: open. No fix was attempted.

Found by a model that measured the [cost of the fixes](../fix-costs.md).

**Symptom.** In the field workload a gateway's RSS was 459 to 553 MiB, and 586 to 656 MiB with the drain. The sizing is 512 MiB. 73b1aa6 had 445 to 554 MiB, and 502 to 702 MiB with the drain.
A further run on a busy machine, which was therefore invalid, had 579 MiB.

**Cause.** Not traced. `memory_limit_bytes` only paces garbage collection, and rises with the live heap.

**Test.** The expected failure `costs-1`.
