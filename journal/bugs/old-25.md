# old-25: a queue exceeded its limit after a change of leader

**Found by** a model that read the journal and the code. A model tester's script then filled a queue to 144 %.

**Cause.** Credit is not replicated, and a new leader granted space before idle connections had reported theirs. Their repeated watch also had an old value, because replies to appends raise the credit without ending it. Reservations were restored only after the leader took calls.

**Fix.** A new leader restores reservations first, and counts each open stream with the largest window that it can have, until a watch of this leadership reports it or 3 s have passed. Traffic that fits only without those windows waits, and is not refused.

**Failed attempts.** Trusting the first watch left the queue at 144 %.

**Test.** `TestNewLeaderDoesNotGrantTheSpaceOfUnreportedCredit`, `TestNewLeaderLearnsTheCreditThatAppendsWereGiven` (shard).

**Cost.** In a nearly full queue, one more round trip after a change of leader, or 3 s if an open stream has no gateway. As under one leader, the credit of a gateway that is silent for over 3 s is granted again.
