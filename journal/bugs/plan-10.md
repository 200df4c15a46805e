# plan-10: a station that hears no gateway stays reachable

**Found by** a model tester of the plan and estimates. `status` had no problem for the whole run.

**Cause.** A session needed only the station's updates.

**Fix.** An update says for how long its predecessors have had no answer. A gateway that has been answering for 5 s in vain stops renewing the session and its routes, and keeps answering. Its own uptime is part of the test, so a returning gateway accepts the first update.

**Test.** `TestStationThatHearsNoGatewayIsUnreachable`.

**Cost.** One optional field; a station of 73b1aa6 omits it.
