# api-20: `reply/acknowledge` hung while more of the reply was on board

**Found by** a model tester of the API. `stream read --no-wait --release` in a gap freed the bytes, and then waited for 180 s.

**Cause.** It waited for a status, and during a download the leader publishes none for a change of `Delivered` alone.

**Fix.** The call is answered from its own commit.

**Test.** `TestAcknowledgementEndsWhileMoreOfTheReplyIsOnBoard` (shard).

**Cost.** None.
