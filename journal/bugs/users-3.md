# users-3: a listing from an earlier pass was reported as "0s ago"

**Found by** a model tester of the clients.

**Symptom.** A listing that was answered in an uplink-only pass had the time of the next two-way pass.

**Cause.** `listed_at` was the time at which the ground learned that the request was delivered.

**Fix.** The agent sends the time of its clock, which the gateways limit to the time between the request and that report.
The time of the request alone was rejected: every listing that was queued in a gap would seem a gap too old.

**Test.** `TestManifestFollowsTheOrderAndTimeOnBoard`.

**Cost.** An error of the payload's clock shows in the age, within those limits. An earlier agent keeps the bug.
