# old-46: revoked and expired credentials that still work (also a removed gateway's leases)

Status: open. A gateway that is cut off shows its status to a revoked token, and a stolen key that stays in use is renewed.

**Found by** model testers of the known bugs and of the code, by reading.

**Fixed.** A removed gateway's key could sign a lease with any dates for a registered node's expired key. Its tombstone now has the time of removal, and its leases end one lifetime after that. A gateway's lease that another gateway has signed is refused. `TestLeaseOfARemovedSignerEndsOneLifetimeAfterTheRemoval`.

**Cost.** New fields in `tombstones`. A gateway that was removed before the upgrade has none.

**What remains, and why.** A gateway that is cut off receives the same messages whether or not a token is revoked, so it answers all tokens or none. Answering none would remove `status` in exactly the outages for which it exists. The registry and plan that it shows are from before the revocation, when the token could read them. The same holds for a restarted gateway and a node that was removed meanwhile.
A thief who has a node's key can do all that the node can, so no renewal can tell them apart. Removing the node does.
