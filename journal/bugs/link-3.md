# link-3: commands fail if a spacecraft without a counter is off at AOS

Found by a model tester of the link. With the modem adapter, 5 of 5 ended `failed`.

**Cause.** The adapter reports lock from the plan, and lock alone let the leader release live streams.

**Fix.** In a two-way contact, live traffic to such a spacecraft waits until it answers the station.

**Test.** `TestLockAloneReleasesNothingToASpacecraftWithoutCounter`.

**Cost.** Its first live command leaves one radio round trip later: 0.247 s after AOS against 0.135 s in `TestFailedPassReleasesNothingThatMustGoLive`, whose limit for that case now starts at the answer.
