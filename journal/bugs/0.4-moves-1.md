# moves-1: balancing moves the same devices again and again

- **Found by:** a model tester, with three gateways and 18 devices that run `connect --tun` and write every 0.7 s. A firewall rejected their connections to one gateway's API port, and passed its WireGuard port.
- **How it showed:** in 45 s the other gateways made 73 offers, and a device was moved up to 9 times. Without the firewall there were 3 offers. With 0.4, which moves no writing device, no device moved more than twice.
  With 30 devices on a busy machine, single writes waited up to 4 s. No byte was lost, and no connection was reset.
- **Cause:** `connect` follows the offer, finds that the gateway refuses its health probe, and leaves. That gateway therefore never gains a device. The move had succeeded, so the offering gateway has dropped
  its `ownedDevice`, and `moveStartedAt` with it. `MoveRetryInterval` thus limits only offers that the client never answers.
- **Still open.** No fix was tried. A gateway could remember its offers by address, and count a device that returns by itself within seconds as a failed offer.
  That must not hold a device on a draining gateway, nor one that returned because the receiver failed.
- **Expected failure:** `TestDeviceThatReturnsFromAMoveIsNotOfferedAgainAtOnce`.
