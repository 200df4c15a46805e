# Floating address

**Problem.** The tests modelled the floating address as a UDP relay, and passed. With keepalived and a client firewall that accepts
only that address, no connection opened: the gateway listens on all addresses, and the kernel gave its replies the primary one.

**Options.** NAT rules on the holder need scripts at each change of state, and leave stale conntrack entries; they were not built.
The server now remembers the local address of each peer's last authenticated message (`IP_PKTINFO`). A takeover has no such message,
so each initiation is also sent from the configured floating address. The kernel refuses that copy unless the machine holds the
address, so the gateway needs no notice from keepalived.

**Measured**, in one run across network namespaces with stock wireguard-go: a 100 MiB download at 50 Mbit/s took 17.1 s, while one
holder was restarted and the next was killed. The link alone needs 16.8 s.
