# old-L22: a pass without a backhaul carries no downlink

Status: open. It cannot be fixed within P2. The bytes could reach a gateway only after the backhaul returns, and a station may forward nothing later than 2 s after LOS. They stay on board. An overlapping station with a backhaul does carry them, even a receive-only one (link-14).

A limit that the developers recorded; a model tester reproduced it.

**Cause.** A station has no custody.
