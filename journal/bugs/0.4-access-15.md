# access-15: A payload's stream to a device that was then retired had no outcome

Found by a model tester.

**How it showed.** It stayed `active` until its deadline, without an event.

**Cause.** The leader failed it only for a compromised device, and did not scan at a retirement. A stream that the payload had reset was skipped even then.

**Fix.** The leader fails each stream that waits for a device without access, and its bytes stay readable. See [the design](../access-loss.md).

**Test.** `TestEachLossOfAccessAgainstEachKindOfTraffic`.
