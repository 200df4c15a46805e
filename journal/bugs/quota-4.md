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

**Failed attempts.** Both were built, and run once in each case with separate processes. Without a change, the script's first upload expired after 1,723,904 of 3,880,000 bytes.

| Attempt | The script | Why it was not kept |
|---|---|---|
| Admission refuses a known length whose equal share would expire another customer's upload | The first upload is delivered. The other two, 3,637,500 bytes that had time until a later pass, are refused | If those two omit their length, the first still expires after 1,723,904 bytes. It also refuses an upload within its minimum share, which fails `TestLaterUploadLeavesTheReservedVolumeBeyondItsMinimumShare` |
| The planner and the station serve the known lengths of one priority by deadline | All three are delivered | A had 9.7 MB with a lifetime of 24 hours, and B 1,455,000 bytes with the default. B got 257,920 bytes of a pass of 4.8 MB, and had to wait 90 minutes for the next. Without the change B is delivered in that pass. So a shorter lifetime takes 95 % of the link, against the promise of equal bytes |

Not built: precedence only for an upload that would otherwise expire. It would spare B above, but a customer could still take the pass by choosing a lifetime that ends with it.
