# relock-2: a command that LOS splits blocks the next uplink-only pass

Open. Found by a model tester of the fix of [deadlines-2](deadlines-2.md). It is a regression since 73b1aa6, and b2624549 has it too.

**Symptom.** A spacecraft has no counter. A two-way pass at 9,600 bit/s ends after 17 of 30 commands of 500 bytes.
The next pass, uplink-only and 40 s long, completes none of the other 13. The two-way pass after it delivers them. No fault is needed.
With a counter, or with 73b1aa6, the uplink-only pass completes all.

**Cause, from reading.** `mustDelayOffer` keeps the stream whose opening LOS has split unconnected, so it gets a connect lock.
As in [relock-1](relock-1.md), the ground cannot unlock it, and its successors wait.

**Fix.** None was attempted. The tester's build without 34dd87e8 has the bug too.

**Test.** The expected failure `test/knownbugs/passes/split_command_blocks_uplink_only_pass.py` showed it in 2 of 2 runs. Its control passed.

**A lead that is a cost.** Of 3,000 commands of 800 bytes at 2 Mbit/s, a pass of 8 s had connected 1,437 by LOS, against 2,396 on 73b1aa6 (one run each, on a busy machine).
6 s later the counts were 2,377 and 2,411. So the pass carries nearly as many, and the spacecraft connects about 180 a second to one port. Which fix set that rate was not traced.

**Cost.** None, since no code changed.
