# relock-1: a lost opening blocks the next uplink-only pass

Open. Found by a model tester of the fix of [deadlines-2](deadlines-2.md), whose commit 34dd87e8 caused it.

**Symptom.** A spacecraft has no counter. A fade of an uplink-only pass loses an upload's opening. The next pass, 6 s later, is uplink-only too.
The upload misses a pass of 38 s, and connects about 200 s after the AOS of a longer one. A later command of that engineer and priority, to another port, expires with a lifetime of 42 or 150 s.
b2624549 delivers the command at AOS, and a spacecraft with a counter 2.4 s after it.

**Cause.** `isLockCandidate` gives the stream a connect lock at LOS, and `updateLockSlice` renews it until the payload answers.
The ground cannot unlock it without a downlink, so the stream and its successors wait until the lock expires.

**Fix.** None was attempted. The tester's build without 34dd87e8 delivers the command 7 s after AOS.
That commit stays, because deadlines-2 failed a saved upload, while this bug delays streams and reports their expiry.

**Test.** The expected failure `test/knownbugs/passes/lost_opening_blocks_uplink_only_pass.py` showed it in 2 of 2 runs. Its control passed.

**Cost.** None, since no code changed.

The tester would have undone the fix of deadlines-2, as a close call: this bug needs only a fade, and that one also a crash.
