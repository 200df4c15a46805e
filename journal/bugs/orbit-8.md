# orbit-8: a station's restart lost datagrams without an event

**Found by** a model tester of passes. Three orderly restarts lost 58 to 76 of 8,000 datagrams in each flow.

**Cause.** The session survives a station, and the sender forgot all datagrams below a receipt's end, also those in its gaps.

**Fix.** A segment with datagrams is tracked like one with stream bytes. When the receipts show it lost, its datagrams get `outcome_unknown` with the reason `link_interrupted`. They are never sent again.
Afterwards the same load lost 312 datagrams, and the events counted 312.

**Rejected attempt.** A separate list that counted a datagram as lost once a later control segment had arrived. On board, datagrams take the data lanes, which the control lane overtakes.

**Test.** `TestOnlyDatagramsThatAStationLosesAreReported`.

**Cost.** A new reason. A datagram that is lost at LOS gets its event in the next two-way pass. One that a handover delays by over 500 ms can get the event and still arrive. The downlink needs the new spacecraft software.
