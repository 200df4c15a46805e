# backoff-1: an upload resumes late after two failovers on a full queue

Status: a limit. [True refusals](../true-refusals.md) has the fix for one failover.

**Symptom.** Linux's TCP resumed 15 to 30 s after its window had reopened. Nothing was lost, and no byte in flight had been acknowledged.

**Why.** A new leader has not reserved the window that its predecessor granted, so on a full queue the rebuilt connection's window shrinks to zero. Linux then backs off its retransmissions, up to 120 s.
The gateway keeps the last one, and acknowledges it once there is room. If that gateway fails too, its successor has no byte to acknowledge.

**Second reading.** A model that did not write that fix reproduced it (20.9 s), and read Linux's `tcp_retransmit_timer`. A retransmission into a zero window doubles the timeout without counting in `icsk_retransmits`,
which explains why the ICMP errors of RFC 6069 had no effect in the captures. These remedies were rejected on paper:

| Remedy | Objection |
|---|---|
| Replicate each grant of window | A commit before every window update of every upload |
| Save the retransmission | The queue is full, and its limit is a promise |
| Provoke a retransmission with a false SACK block, or a false MTU | It reports what is not true, and depends on one kernel's recovery code |

A bounded delay after two faults and a full queue, with the bytes still at their sender, is the fair trade.
