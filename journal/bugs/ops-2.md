# ops-2: after an override, delivered commands run again, or end `expired`

**Found by** a model tester of the operator's tools. Commands that were delivered while the surviving gateway was down ran a second time after a spacecraft restart, hung, or were reported `expired` with nothing in doubt.

**Cause.** The survivor's log had them as never released, which custody takes as proof that nothing was transmitted.

**Fix.** The record of an override releases every waiting stream as if to an unknown boot at the time of its open. A process that has run since then either has the stream, has its tombstone, or never saw it; only the last is a delivery, and "unknown" is final. The link's own tombstones first swallowed the opening, so that the stream hung; they now pass it on without its spec. A spacecraft of 73b1aa6 answers only at the deadline. A later process is never asked to create it. Dependents of a stream that fails end in doubt too. Payload streams that were not yet established are withheld, and queued datagrams are discarded with `outcome_unknown`. Failing every waiting stream, as a restore does, was rejected: most overrides lose no delivery. A log of 73b1aa6 has no record of its earlier overrides, so the first record after the upgrade changes no traffic unless a command of revision 3 precedes it.

**Test.** `TestOverrideSendsNoStreamThatALostLogMayHaveDelivered`, `TestOverrideConfirmsNoExpiry`, `TestOverrideDiscardsQueuedDatagrams`, `TestOverrideDeliversAStreamThatTheSpacecraftNeverSaw`.

**Cost.** After an override, a stream whose spacecraft has restarted since its open needs `stream retry --in-doubt`, cancellations and expiries stay `unconfirmed` until the next pass, and queued datagrams are not delivered.
