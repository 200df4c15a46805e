# old-L11: after a restart on board, streams with short lifetimes wait for a pass

Status: open. It cannot be fixed without a trusted clock on board. A restart after a second and one after a day leave the same disk, so connecting would break the deadline in one case. The streams behind must wait too, because in the other case the first is still due before them.

A limit that the developers recorded; a model tester reproduced it.

**Cause.** The spacecraft has no time from a restart until its next pass.
