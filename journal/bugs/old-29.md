# old-29: one unrepaired fade ended receive-only passes for their streams

Status: open. It is fixed when the passes have spare time. With a backlog that fills them, the spacecraft cannot know whether to repeat or to continue, so the stream waits at the hole for a two-way pass. A recorder keeps the bytes after the hole, so that only the hole is sent again. A station without one drops them.

Observed by the developers, and reproduced by a model tester.

**Cause.** Each byte was broadcast once, and custody takes bytes only in order.

**Fix.** While nothing new waits, the spacecraft broadcasts its unsettled segments again, oldest first, each at most every 5 s.

**Test.** `TestIdleBroadcastRepeatsWhatTheGroundMissed`.

**Cost.** The transmitter and the backhaul carry repeats until LOS.

An uplink-only pass that a backlog fills has the same limit; see [kernel-5](kernel-5.md).

**Tried.** A [carousel](../unknown-delivery.md#downlink) with an eighth of the airtime cost healthy passes 13 %, and repaired the hole in the fifth pass, only with a recorder. [No sender](../unknown-delivery.md#the-bound) can repair a byte without taking one from a healthy pass.

**Considered, not built.** Spans of 8,192 blocks would survive 1,100 frames at today's overhead,
but take 10 s at 10 Mbit/s, and a loss in the last span before LOS cannot be repaired. A second code across spans avoids that, for about 6 % more parity.
