# api-10: a retried command ran after its deadline (also history-1, link-4)

**Found by** three model testers, of the API, a recorded history and the link. A payload that was off until after the deadline still got the retried command.

**Cause.** The bytes kept their deadlines, but `ConnectDeadline`, the only one that reaches the spacecraft, started again.

**Fix.** The retry's `ConnectDeadline` is that of its first byte.

**Test.** `TestRetryIsNotConnectedAfterTheDeadlineOfItsBytes` (custody).

**Cost.** Command revision 2.
