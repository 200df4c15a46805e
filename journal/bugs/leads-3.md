# leads-3: a delayed filtered cancellation reached later streams

**Found by** a model tester who followed earlier testers' leads. A gateway lost its network as it got the request. The client finished on another, and the first then cancelled the corrected command.

**Cause.** The filter was evaluated whenever the request reached a leader.

**Fix.** The client first selects with `dry_run=true`, and then names those streams. The same holds for retries. A bound in time was rejected: a paused gateway reads its clock too late, and a client's clock is not the cluster's. A change of priority had the same fault, so a stream remembers its last 16 such requests.

**Test.** `TestDelayedCancellationReachesNoLaterStream` (client), `TestLateRepeatOfAPriorityChangeHasNoEffect` (custody).

**Cost.** One more request, which lists the streams. A program that posts only a filter and gets no answer still cannot know when it is applied.
