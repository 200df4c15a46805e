# The first gateway of a grown cluster led alone from an old disk

Status: closed, by [a quorum of stations](../station-quorum.md#second-reading). Before that, it was open. Only a gateway whose whole machine is rolled back, and which no later gateway can reach, still leads alone. No fix is possible: its files and its messages are then those of the single gateway that it was, which must serve.

**Found by** a model tester of storage.

**Symptom.** In a cluster that grew from one gateway to three, gateway-1 returned on a disk from before the growth and led every group beside the real leader. 498 of 518 acknowledged streams were lost.

**Cause.** Its log and its bootstrap file both named one voter, so recovery waited for nobody.

**Fix.** `generation_file`, which is outside the data directory, now holds the gateways and placements with the registry's version, as does a bootstrap file from `write-config`. Until the view is current, the later of those replaces the membership of an earlier registry, for recovery, peers and cluster time alike. A gateway that is recorded as a group's only replica adds no member before the file is saved.

With `generation_file` rolled back too, the same 498 of 518 were still lost. A single gateway now listens for 0.5 s before it serves again, and exits if a gateway dials it that it has never registered. None of 20 was then lost.

**Test.** `TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem`. `TestSoleReplicaGainsNoVoterBeforeTheMembershipIsSaved`. `TestSingleGatewayStopsWhenAnUnregisteredGatewayDials`.

**Cost.** The file has a second line, which 73b1aa6 cannot read. A single gateway that cannot write it gets no further replicas. Its restart takes 0.5 s longer.
