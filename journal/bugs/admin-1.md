# admin-1: the systemd unit deleted a data_root under /var/tmp

**Found by** a model tester of the operator's tools. A restart of the gateways lost five of five saved streams. With a root under /home, no node started.

**Cause.** The unit had `PrivateTmp` and `ProtectHome` for every root.

**Fix.** The unit has no `PrivateTmp`, so a symbolic link into /var/tmp is safe too. It makes both roots writable, and waits for their mounts.

**Test.** `TestUnitPermitsTheConfiguredPathsAndPorts`.

**Cost.** Nodes see the machine's /tmp, and /home if a root is there. The machine's own cleaning of temporary directories still applies.
