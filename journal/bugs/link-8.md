# link-8: a station delivers a stream after "recall confirmed"

Found by a model tester of the link. Uploads that were cancelled in a fade reached the payload 4 to 6 s after the confirmation.

**Cause.** A recall emptied only the spool. The hop still held segments, and repaired them after the fade. A command that was wholly in the hop was not listed at all.

**Fix.** The station records where each stream's last segment ends in the hop, and reports a recall as unsettled until that is acknowledged. It closes a silent hop instead. The leader confirms only settled recalls.

**Test.** `TestNothingArrivesAfterAConfirmedRecall`.

**Cost.** An additive status field; a station of 73b1aa6 keeps the bug. A confirmation in a pass can take a radio round trip longer. Closing a silent hop loses the datagrams in it.
