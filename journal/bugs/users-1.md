# users-1: a new listing hid files that were on board, and showed files that were gone

**Found by** a model tester of the clients.

**Symptom.** A deletion, a push and a later listing ran in an uplink-only pass. `file list --wait` applied both jobs to that listing.

**Cause.** The manifest ordered jobs and listings by the times at which the ground learned of them.

**Fix.** The agent numbers its jobs and listings (`protocol.Sequence`), with a count of its starts on disk. The gateways order both by that, and use the times only if it is unknown.
Versions cannot replace it, because a listing can overtake an earlier push.

**Test.** `TestManifestFollowsTheOrderAndTimeOnBoard`, `TestLaterOfTwoListingsThatAreReportedTogetherIsKept`, `TestReceiptsOrderJobsAndListingsAcrossRestarts`.

**Cost.** A new optional field in receipts, in job and listing records, and in the version records of the agent, which an earlier agent refuses. An earlier agent keeps the bug.
