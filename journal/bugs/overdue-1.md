# overdue-1: a paused spacecraft delivered a command after its deadline

Found by a model tester of the fix of [audit-2](audit-2.md).

**Symptom.** A payload dropped packets while its connection carried a command with a lifetime of 5 s. The spacecraft was paused across the deadline, and delivered the command 10.1 s late, in 3 of 3 runs. 733a6d77 does the same.

**Cause.** `refreshWriter` set `ReadDeadline` only on the ground. On board, TCP retransmitted before the cut was committed.

**Fix.** The spacecraft suspends TCP at the deadline at which the leader would cut, by the same clock, so no byte expires earlier. Without a clock no deadline is due, so the trickle continues.
With separate processes the command no longer arrives. With a lifetime of 20 s it arrives after the same pause.

**Test.** `TestStatusOnBoardHasTheDeadlineOfTheCut`.

**Cost.** None known.
