# orbit-5: an opening that a fast uplink-only station lost blocked every later command

**Found by** a model tester of passes. A fade of 2 s lost a connection without bytes, and a later command expired in a working two-way pass. This was a regression of the fix of record-2, and a remainder of passes-3.

**Cause.** The stall detector looked only for unconfirmed bytes. The later streams' bytes were confirmed, and waited on board for their predecessor.

**Fix.** A transmitted and unconfirmed opening counts too.

**Test.** `TestOpeningThatTheFasterOneWayStationLosesIsRepaired`.

**Cost.** As in passes-3, the repair takes up to two timeouts. The tester's command arrived after 27 s.
