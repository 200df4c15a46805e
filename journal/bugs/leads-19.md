# leads-19: the second of two passes without a backhaul is partly idle

Found by a model tester of earlier leads. It carried a third of its volume, or nothing after a change of leader.

**Cause.** Unheard and new bytes shared one third of the station's memory, and only the leader's memory counted the unheard ones.

**Fix.** Unheard bytes get a third of their own. A new leader reads their count from the replicated pass log. A first attempt counted the released bytes that a new leader's spool lacked; the second pass then carried 6 of 13 MB.

**Test.** `TestSecondCutOffPassHasAFullSpool`.

**Cost.** One contact can take two thirds of the spool memory.
