# history-8: a full queue dropped fragmented datagrams without an ICMP error

Also edge-6. Found by model testers of histories and of the edge.

**Symptom.** At a full queue, 298 of 1,000 datagrams of 8,000 bytes got neither delivery nor an error.

**Cause.** Each fragment was admitted alone, and no ICMP error may answer a later one.

**Fix.** That of [history-2](history-2.md): a datagram is admitted or refused whole. Afterwards 510 arrived, and 490 got the error.

**Test.** `TestFragmentedDatagramIsQueuedOrRefusedWhole`.

**Cost.** As in history-2.
