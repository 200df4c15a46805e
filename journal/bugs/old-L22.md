# old-L22: a pass without a backhaul carries no downlink

Status: fixed at a site with a recorder; see [data segments](../downlink-segments.md). Without one it is a limit of P2: a station may forward nothing later than 2 s after LOS, so the bytes stay on board.

A limit that the developers recorded; a model tester reproduced it.

**Cause.** A station has no custody.
