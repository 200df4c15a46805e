# overdue-1: a paused spacecraft delivers a command after its deadline

Found by a model tester of the fix of [audit-2](audit-2.md). Status: open.

**Symptom.** A payload dropped packets while its connection carried a command with a lifetime of 5 s. The spacecraft was paused across the deadline, and delivered the command 10.1 s late, in 3 of 3 runs. 733a6d77 does the same.

**Cause.** From reading: `refreshWriter` sets `ReadDeadline` only on the ground. On board, TCP retransmits before the cut commits.

**Fix.** None has been tried. The ground's deadline could apply on board too, but it must use the clock's lower bound and allow the trickle of a spacecraft without a clock.

**Test.** The expected failure `overdue-1`.

**Cost.** None.
