# review-1: a connected station falls a minute behind the plan

Found by a model tester of the code. On a 4 Mbit/s backhaul with a full change log, a station ran a cancelled pass and missed the new one.

**Cause.** A gateway kept one base view for each subscriber, so two changes within a round trip cost the whole view of 2 MiB. The station repeated its fetch every second, and each repeat queued another copy.

**Fix.** A gateway keeps every view that a subscriber may hold, up to 64, for an hour. A fetch has a number and stays with one gateway while that answers. A repeat gets an empty update behind the first answer, which proves a loss if it arrives alone. For an older station, a fetch is ignored while a large message is queued.

**Test.** `TestSlowWholeViewIsSentOnce`, `TestPlanChangeReachesStationInOneDelay`.

**Cost.** Additive message fields, and the memory of the kept views. A station for which no gateway has a base still gets the whole view once, and a plan change waits behind it.
