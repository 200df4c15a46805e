# admin-6: the unit could not bind port 443

**Found by** a model tester of the operator's tools. The gateway never started.

**Cause.** The unit had no `CAP_NET_BIND_SERVICE`.

**Fix.** A node that listens below port 1024 gets it.

**Test.** `TestUnitPermitsTheConfiguredPathsAndPorts`.

**Cost.** None.
