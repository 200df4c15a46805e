# time-3: after a correction of cluster time, a pass without a backhaul carries nothing

Status: open. One of its two causes is fixed.

**Found by** a model tester of the link, as a lead.

**Cause.** There were two. The stored start of the spacecraft's boot was in the future, so no release counted as later than it, and nothing was staged before the next handshake. And a spacecraft whose clock is ahead refuses a permit that has ended by that clock.

**Fix.** At a new epoch, the stored start becomes the current time (passes-1). With an error of 45 s the command now arrives, and did not before. The second cause cannot be removed: time comes only from a session, and without one the spacecraft cannot tell a new permit from one that a station has kept beyond its end.

**Test.** `TestStreamIsStagedForTheLastBootAfterAStepBack`, and the expected failure `time-3`.
