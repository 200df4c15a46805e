# api-23: filtered listings decoded the whole history, without a limit

**Found by** a model tester of the API. With 900,000 finished streams, `stream list --state failed` failed after 37 s. 1,000 such requests delayed another customer's commands by 5 s.

**Cause.** The index lacked the filtered attributes, and each call started a scan that outlived it.

**Fix.** The index's keys end with the state, port, device, payload and abandonment, so a scan decodes only what it returns. A customer has one scan at a time on each data loop, and a cancelled one stops.

**Test.** `TestListingDecodesOnlyTheStreamsOfItsSummary` (history), `TestHistoryScansWaitOnlyForTheirOwnCustomer` (shard).

**Cost.** Up to 80 bytes of index for each stream, and the rebuild that the upgrade already has.
