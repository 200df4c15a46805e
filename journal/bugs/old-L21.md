# old-L21: nothing runs on a spacecraft that the ground has never heard

Status: a limit, by a second reader. It cannot be fixed. Without a response, the ground can seal nothing that is bound to this boot, and the spacecraft has no time. So it cannot tell the pass from a later replay of its recording, in which the command would run after its deadline or its cancellation. The bytes stay `queued` until the first handshake.

A limit that the developers recorded; a model tester reproduced it.

**Cause.** Freshness needs a round trip.
