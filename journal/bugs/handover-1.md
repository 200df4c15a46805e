# handover-1: a broadcast in a fade could waste the receive-only pass after it

A regression of the fix of [streams-4](streams-4.md).

**Found by** a model tester of handovers.

**Symptom.** The two-way station faded until its LOS, beside a receive-only pass that the backlog filled. In the fade, the listener locked late or the leader was killed. Nothing more arrived: 1.2 and 2.7 MB, against 5.8 and 6.6 MB with 733a6d77.

**Cause.** The faded station supplies the carrier, so the spacecraft broadcasts without evidence that any station receives. Custody saves nothing beyond the gap, and a full broadcast repeats nothing.

**Fix.** When an ordinary broadcast begins, the spacecraft first repeats the unsettled segments of the fade. It thus starts from the confirmed position, as it does without a broadcast in the fade.

**Failed attempt.** Lost ranges rank as small streams, so the repeat delayed a later reply of 100 bytes by 18 s. These ranges now rank by their size, and the reply takes 0.15 s.

**Test.** `TestGapOfABroadcastInAFadeIsRepeatedAtLOS` (no delivered airtime before, 31 s after) and `TestReplyOvertakesTheRepeatOfAFade`. With separate processes, 5.7 and 6.4 MB arrive.

**Cost.** If the listener did receive the fade's bytes, and no receipt follows before the two-way LOS, their repeat is wasted. The pass then delivers the larger of the airtimes before and after that LOS, not their sum.
