# link-6 = storage-6: a corrected cluster time reached no station or spacecraft

Found by model testers of the link and of storage. After the documented correction of an hour, passes carried nothing, or commands expired at once.

**Cause.** Followers only slewed back, at 5 %. The spacecraft also refused every hop whose permit had ended by its own clock, and only a hop brings the time.

**Fix.** A follower steps back when a majority of its sources is over 1 s behind it, and a spacecraft when the ground's time and its maximum age prove that. It accepts the hop of a later leader than the one that gave its time. A permit that had ended before the step stays unusable, and its streams are sealed again.

**Test.** `TestCorrectionOfAllWallClocksReachesFollowers`, `TestOnboardClockStepsBackOnlyBeyondMaxAge`, `TestSpacecraftFollowsACorrectionAndKeepsPermitsEnded`.

**Cost.** A gateway that is not a control gateway exits at the step, to be restarted; that was checked by hand with seven gateways, and has no automated test. Stations and spacecraft need the upgrade. Deadlines that were set under the wrong time keep their values.
