# quota-4: later uploads took a reserved contact volume

Status: open. Known lengths that cannot all fit are refused. Later traffic can still take its share of a reserved volume.

**Found by** a model tester of quotas. Three customers were admitted 80 %, 45 % and 30 % of one pass, and two uploads expired.

**Cause.** Admission checked only that the scheduler carries the new bytes, which it does at the expense of the admitted ones.

**Fix.** Beyond its customer's minimum share, a known length is refused unless it fits, in the order of the deadlines, beside the other customers' known lengths of the same or a higher priority.
The second and third uploads are now refused, and the first is delivered.

**Test.** `TestLaterUploadLeavesTheReservedVolumeBeyondItsMinimumShare` (shard).

**Cost.** A customer whose uploads have reserved all volume leaves the others' uploads only their minimum share. A contended admission scans the queue.

**What remains, and why.** Let A be admitted the whole volume before its deadline while it is alone. B then sends a command within its minimum share, or of a higher priority.
Refusing B breaks its guarantee (stress-5), delaying B breaks the scheduling order, and sending it expires A. Each other customer's share and allowance may be used later, so only refusing most of an idle pass to A avoids all three.

A later stream of unknown length, or a later upload with a later deadline, also takes its equal share. Only an order by deadline would prevent that, and it would let a short lifetime act as a priority.

Refusing that later upload is no fix either. With the default lifetime, its customer's minimum share of 72 hours exceeds a whole pass, so the guarantee admits it.
Without that exemption, a customer that keeps the next pass reserved with short lifetimes would have every upload of the others refused for as long as it liked.
