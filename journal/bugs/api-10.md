# api-10: a retried command ran after its deadline (also history-1, link-4)

**Found by** three model testers, of the API, a recorded history and the link. A payload that was off until after the deadline still got the retried command.

**Cause.** The bytes kept their deadlines, but `ConnectDeadline`, the only one that reaches the spacecraft, started again.

**Fix.** The retry's `ConnectDeadline` is that of its first byte.

**Test.** `TestRetryIsNotConnectedAfterTheDeadlineOfItsBytes` (custody).

**Cost.** Command revision 2.

**Adapted script (api-10).** The stream has bytes in doubt, so its retry adds `--in-doubt` where that flag exists. It shows the bug on 73b1aa6, and holds on cfc28778.

**Adapted script (link-4).** A stream whose `--after` was cancelled can no longer be retried, so the first attempt now fails at a closed port, in a longer first pass. It shows the bug on 73b1aa6, and holds on cfc28778.
