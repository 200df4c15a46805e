# jobs-1: a stopped connect cut a stalled download, and exited 0

Found by a model tester of file transfers and clients.

**Symptom.** With packets from the gateways lost for 1 s, the tool got a RST at 3.8 of 12 MB.

**Cause.** The drain took 300 ms without a byte for an idle reply.

**Fix.** Before it ends, the drain asks the gateways whether they have more of each open connection's reply; streams have `device_port` for that. A reply that has begun also counts if no gateway answers, if the tool has half-closed, or if it answers a plain HTTP request. A first version asked only the gateways, and still cut a reply that stalled on its way to them.

**Test.** `TestCloseWaitsForAStalledReply`, `TestCloseReportsAStalledReply`, `TestCloseReportsAReplyThatStallsBeforeTheGateways`.

**Cost.** One listing for each destination port at a stop. Without a gateway, a stop with an idle session takes 30 s and exits 1. A connection that is open both ways, and has all that the gateways have, still counts as idle.
