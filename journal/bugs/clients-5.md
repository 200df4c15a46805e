# clients-5: gateways moved a stock client off the floating address for good (also clients-6)

**Found by** a model tester of the clients.

**Symptom.** After balancing or a takeover, a client's endpoint was a gateway's own address, and that gateway's failure stranded it. When the floating address left a running gateway, a reply took 23 s (clients-6).

**Cause.** No gateway knew which address a device sends to, or which gateway holds the floating one.

**Fix.** A device's owner record says whether it sends to the floating address. Such a device is not balanced, and gets handshakes only from that address, unless no gateway has held it for 7 s. The holder announces itself twice a second, and other gateways hand it their online devices of that kind.

**Test.** `TestDeviceStaysOnTheFloatingAddress`.

**Cost.** All stock clients of the floating address use one gateway. A takeover of one without NAT waits for the address to move: the script measured 1.2 s. A new notice, and a new field in device claims. Behind a load balancer, a client without NAT can still roam to a gateway's own address, because a gateway cannot send from the balancer's.
