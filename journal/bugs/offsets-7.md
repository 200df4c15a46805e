# offsets-7: after a backward step of link time, an uplink-only pass expires new bytes early

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: open.

**Symptom.** That of [runbook-1](runbook-1.md), if a reboot or 73b1aa6 had set the wrong time: a command expired 20 s into 180 s, as on b2624549.
Link time also steps back if a freeze, or an unconfirmed reboot that is as long as the correction, follows a hidden correction within 30 days. With 100 s of either, a command expired 20 s into 80 s. In b2624549 that step came at the correction itself.

**Cause.** Each of these steps may undo an earlier one, so link time takes it. The spacecraft follows only after a round trip.

**Why it stays.** By reasoning, hiding the step expires older bytes early if it was an undo, and raising new deadlines lets commands run late. Neither was built.

**Test.** The expected failure `offsets-7`.

**Cost.** None, since no code changed.
