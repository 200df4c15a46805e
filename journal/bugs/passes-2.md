# passes-2: after a loss of carrier, a fast uplink-only station blocks live commands

**Found by** a model tester of the link. Commands expired in a working two-way pass. This was a regression of the fix of record-2.

**Cause.** A loss of lock stops live releases until the spacecraft answers that station, which it never does without a downlink. The two-way station still yielded to it.

**Fix.** An answer to an overlapping two-way station ends the suspicion too. While it lasts, no station yields.

**Test.** `TestLiveCommandPassesAfterTheFasterOneWayStationLosesLock`.

**Cost.** None.
