# review-4: `connect --tun` uploads at 0.5 Mbit/s below an MTU of 1,480

**Found by** a model reviewer of the clients on real networks. No batch arrived, and no MTU change was printed.

**Cause.** Linux refuses a `UDP_SEGMENT` write above the route's MTU, and wireguard-go's bind falls back only after EIO.

**Fix.** On Linux the client uses `addressBind`, which then sends the packets singly. A stock wireguard-go client has the library's bind; the kernel's WireGuard does not.

**Test.** `TestLinuxBindSendsABatchAboveTheInterfaceMTU`.

**Cost.** The client reads without UDP receive offload. Its effect on CPU time was not measured.
