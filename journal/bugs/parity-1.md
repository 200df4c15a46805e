# parity-1: a short-lived command expired in a faultless uplink-only pass

Status: fixed. **Found by** a model tester of the fix of [eighth-3](eighth-3.md), which caused it.

**Symptom.** Without a counter, a command with a lifetime of 8 s, sent 1 s after AOS, expired if a colleague's ordinary command waited.

**Cause.** The wait after a lock held the whole customer, whatever the deadlines of its other streams.

**Fix.** A customer is not held while one of its streams would expire before the end of that wait plus the backlog's airtime.
Its other streams are released too, because a release includes the openings of earlier streams.

**Test.** `TestHoldAtAnUplinkOnlyLockExpiresNoStream`. With separate processes, the command arrives.

**Cost.** Such a customer's commands can fail as in eighth-3, if the spacecraft did start at that lock. The hold after an interruption is unchanged ([orbit-2](orbit-2.md)).
