# review-8: WireGuard on the node port's number loses a fifth of all tunnels

**Found by** a model reviewer of the clients on real networks. 4 of 20 tunnels carried nothing.

**Cause.** Both set `SO_REUSEPORT`, so the kernel divided the flows between them.

**Fix.** The node first binds the port exclusively. If that fails, its peers use TCP, as was intended.

**Test.** `TestNodeLeavesASharedUDPPortToItsOwner`.

**Cost.** None.
