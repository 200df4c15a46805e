# passes-4: after a correction of cluster time, devices ignore the gateways' handshakes

Status: open. Not attempted. A committed high-water mark of the stamps should fix it.

**Found by** a model tester of the link. A stock client got nothing after the correction, and after each later takeover, until it sent traffic itself.

**Cause.** By reading, initiations are stamped with cluster time, and a WireGuard peer ignores a stamp below its last one.

**Fix.** None.

**Test.** The expected failure `passes-4`.

**Cost.** None.
