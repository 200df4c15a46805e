# core-4: a stream that slips within 5 s of its save gets no `delayed` event

**Found by** a model tester of the core. The estimate moved by 90 minutes without an event.

**Cause.** The first baseline came from the 5 s timer, and not from the estimate that the client got.

**Fix.** The leader remembers the first estimate that it reported for a stream without a logged one. If the next update contradicts it, the command logs both.

**Test.** `TestSlipFromTheFirstReportedEstimateIsLogged`.

**Cost.** None in formats. The baseline is in the leader's memory for up to 5 s, so a change of leader in that time loses it.
