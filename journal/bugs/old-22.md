# old-22: queued datagrams were lost without an event at a change of leader

Found by reasoning, and reproduced by a model tester.

**Symptom.** 48 of 14,000 datagrams vanished in 11 orderly restarts of the leader, on a loss-free link.

**Cause.** A deposed leader dropped the datagrams whose removal was in flight, and the station dropped its last segments.

**Fix.** A deposed leader recognizes its removal when it applies it as a follower, and queues the datagrams again. A stopping gateway takes no more, and lets the last ones arrive for up to 1 s before it hands over.
At the end of a session, either side gives each datagram that no receipt has passed an `outcome_unknown` event. Afterwards all 14,000 arrived once, and 8 also had that event.

**Failed attempt.** The first part alone still lost 48.

**Tests.** `TestDeposedLeaderQueuesItsTakenDatagramsAgain`, `TestOnlyDatagramsWithoutAReceiptAreReportedWhenTheLinkStops`.

**Cost.** A probe and a receipt in each receipt interval while datagrams flow, and up to 1 s more before a handover.
