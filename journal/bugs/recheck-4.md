# recheck-4: beside gateways of 73b1aa6, sealed datagrams block later ones

Status: open. It needs a spacecraft that is upgraded before the gateways, against the order in the changelog.

**Found by** a model tester of the fix of [old-21](old-21.md), which caused it.

**Symptom.** After an orderly restart of a spacecraft without a counter, neither its waiting datagrams nor a new one arrived in the next pass.

**Cause.** A gateway of 73b1aa6 skips the request for the previous boot, and no datagram is taken while one is sealed.

**Why it stays.** Both releases have link version 2 and the same initiation, so the spacecraft cannot tell such a gateway from one whose answers are lost. Sending the datagrams could duplicate them.
Discarding them after a timeout, or undoing the fix, would lose datagrams in the supported order. Letting later datagrams pass sealed ones was not tried.

**Test.** `test/knownbugs/passes/released_gateways_block_datagrams.py` shows it.
