# A closed log pipe ended a node

**Found by** a model tester of the file connectors, as a lead.

**Symptom.** With stderr on a pipe without a reader, the agent, gateways, station, radio and spacecraft all died of SIGPIPE.

**Cause.** That is Go's default for a write to descriptor 1 or 2.

**Fix.** The node commands, `agent`, `webhook`, `up`, `connect` and `dashboard` ignore SIGPIPE. The first fix missed the last three. The other client commands are unchanged, because their output is their result.

**Test.** `TestNodeOutlastsTheReaderOfItsLog`. On real processes, a cluster whose nodes all had such a pipe answered `file list --wait`.
`TestLocalServicesOutlastTheReaderOfTheirLog` runs the last three as processes, and each died of SIGPIPE before.

**Cost.** The log lines are lost until the node is restarted with another reader.
