# history-2: fragmented datagrams were lost under a port rule

Also edge-5. Found by model testers of histories and of the edge.

**Symptom.** With a priority rule, 0 of 200 UDP datagrams above the MTU arrived after a gap, without an event.

**Cause.** Only a first fragment has a port, so the others got the default priority and lifetime. They crossed the link far apart, and the receiver's kernel gave up.

**Fix.** The edge reassembles (`edge/reassembly`), and custody holds one record for the datagram. The link fragments it when it is taken, and gives the fragments airtime one quantum at a time.
Until its last fragment is sealed it cannot have arrived, so it returns to the queue whole at LOS. The radio carries the same chunks as before.

**Tests.** `TestFragmentedDatagramIsQueuedOrRefusedWhole`, `TestLargeDatagramIsPacedAndReturnsWhole`, `TestFragmentsAreJoinedInAnyOrderAndOnce`, `TestIncompletePacketsAreDiscarded`.

**Cost.** Up to 1 MiB of fragments for each sender, for 15 s. Counts are now of datagrams, not of fragments. Fragments that reach two gateways are lost.
