# audit-1: a spacecraft never attached again after its modem restarted

**Found by** a model tester who traced a failing audit seed. The rest of the pass and all later passes carried nothing, until the spacecraft was restarted.

**Cause.** The end of the urgent connection reported the disconnect, and the bulk connection's reader then delivered an old status, which stopped the repeats of the attach.

**Fix.** The transport delivers a closed connection's messages before it reports the disconnect, and none afterwards, for all handlers on the main loop. The report also suggested repeating the attach whenever there is no lock; that was left out, because a test requires that a spacecraft in a gap has no wake-ups.

**Test.** `TestNoMessageOfAConnectionFollowsItsDisconnect` (transport).

**Cost.** None.
