# The first gateway of a grown cluster led alone from an old disk

**Found by** a model tester of storage.

**Symptom.** In a cluster that grew from one gateway to three, gateway-1 returned on a disk from before the growth and led every group beside the real leader. 498 of 518 acknowledged streams were lost.

**Cause.** Its log and its bootstrap file both named one voter, so recovery waited for nobody.

**Fix.** `generation_file`, which is outside the data directory, now holds the gateways and placements with the registry's version, as does a bootstrap file from `write-config`. Until the view is current, the later of those replaces the membership of an earlier registry, for recovery, peers and cluster time alike. A gateway that is recorded as a group's only replica adds no member before the file is saved.

A gateway whose configuration directory is rolled back together with its data directory, or that has no `generation_file`, has no evidence of the growth, and still starts as the single gateway that it was.

**Test.** `TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem`. `TestSoleReplicaGainsNoVoterBeforeTheMembershipIsSaved`.

**Cost.** The file has a second line, which 73b1aa6 cannot read. A single gateway that cannot write it gets no further replicas.
