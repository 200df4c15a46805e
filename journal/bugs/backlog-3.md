# backlog-3: an outbox file is in the inbox twice after a restart of the agent in a gap

**Found by** a model tester of the operator's procedures, as a lead.

**Symptom.** After an upgrade of the spacecraft and the agent from 73b1aa6 in a gap, `receive` reported a waiting file twice, with one local path and one SHA-256. Both copies counted towards the downlink limit (586 KiB for 293 KiB).

**Cause** (by reading). The spacecraft has the whole stream, and delivers it. The agent's confirmation is the inbox's FIN, on a connection that ended with the agent. The new process cannot tell whether the gateways will save the file, so it sends it again.

**Not changed.** The agent is documented to send unconfirmed parts again, and deleting the file instead could lose it. Avoiding the copy needs a query from the agent to the inbox, which was not attempted. The manual now states the second copy.

**Fix, test and cost.** None. Each stream is delivered once, so this breaks no promise, and is no known issue.
