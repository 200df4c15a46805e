# A gateway that restarted without a quorum ignored tunnel clients

Found by a model tester of the clients.

- **Symptom.** It held the floating address, and a SYN had no answer in 60 s.
- **Cause.** The tunnel got no registry until that was current, so no handshake completed.
- **Fix.** From 5 s after its start, while no control leader is known, it completes handshakes under its stored registry. Until every such peer has been checked against the current registry, the edge answers each SYN with a RST and each datagram with an ICMP error, claims no device, and sends nothing unsolicited.
- **Tests.** `TestGatewayWithAStaleRegistryRefusesUntilItIsCurrent`.
- **Cost.** A device whose revocation the gateway missed gets a handshake and refusals. A gateway on an empty disk knows no device, and stays silent.
