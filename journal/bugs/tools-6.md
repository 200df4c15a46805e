# tools-6: after an endpoint's outage with status 500, later events came first

Found by a model tester of the tools.

**Cause.** The fix of old-43 took each 500 for a refusal of that one event, and went on to the next.

**Fix.** No event overtakes another, as in 73b1aa6. The backlog alone prevents the loss of old-43.

**Failed attempt.** Later events overtook only one that had been refused for an hour. An outage with status 500 that lasted longer still changed the order.

**Test.** `TestOutageWithStatus500KeepsTheOrder`, `TestLaterEventsWaitUntilARefusedOneIsAcceptedOrDropped`.

**Cost.** An event that is always refused holds the later ones until the operator deletes its file. Each retry logs the directory.
