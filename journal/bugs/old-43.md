# old-43: one refused webhook event blocked all later ones, until they expired

Found by a model review, and reproduced by a model tester of the known bugs.

**Cause.** An event was repeated until it was accepted, and the later ones existed only on the gateways.

**Fix.** After three failures, an event goes to a backlog in the state directory, from which it is retried without end. Later events join the backlog in order, and wait there (see [tools-6](tools-6.md)).

**Test.** `TestBacklogOutlastsTheGatewaysEventsAndKeepsItsOrder`.

**Cost.** The backlog takes one file for each event, without a limit. Events still expire if the webhook process itself is stopped for longer than their retention.
