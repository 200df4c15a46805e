# time-3: after a correction of cluster time, a pass without a backhaul carries nothing

Status: fixed, except after a reboot of all gateways, a forward step or the upgrade, and in the cases of [offsets-7](offsets-7.md).

**Found by** a model tester of the link, as a lead.

**Cause.** There were two. The stored start of the spacecraft's boot was in the future, so no release counted as later than it, and nothing was staged before the next handshake. And a spacecraft whose clock is ahead refuses a permit that has ended by that clock.

**Fix.** At a new epoch, the stored start becomes the current time (passes-1). With an error of 45 s the command now arrives, and did not before. [Link time](../link-time.md) removes the second cause, and the command arrives with an error of an hour too. It remains where the spacecraft still sees a step ([recover-8](recover-8.md)): time comes only from a session, and without one the spacecraft cannot tell a new permit from one that a station has kept beyond its end.

**Test.** `TestStreamIsStagedForTheLastBootAfterAStepBack`, `TestSpacecraftGetsItsClockAndPermitsInLinkTime`, and the expected failure `time-3`.
