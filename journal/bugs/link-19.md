# link-19: a cancellation misses the station of a postponed pass

Found by a model tester of the link. The command ran 133 s after its cancellation.

**Cause.** The leader dropped the stager of a contact that left the staging lead, and the station kept the spool.

**Fix.** The leader sends an empty grant until the station confirms it, and meanwhile reports recalls there as pending. A station also reports a spool that gets no updates to the shard's replicas, so that a new leader does the same.

**Test.** `TestPostponedContactKeepsNoSpool`.

**Cost.** A postponed contact is staged again.
