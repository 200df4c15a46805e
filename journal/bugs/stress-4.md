# stress-4: two uploads were admitted for one contact volume, and both expired

**Found by** a model tester of full queues. Two customers were each admitted 80 % of the volume before their deadline.

**Cause.** Other customers were charged only as much as the sender had queued before its new bytes, which was nothing.

**Fix.** Admission computes the most bytes that the link carries for the customer within the volume, with a model of the scheduler. The retry time of a known length includes the backlog.

**Test.** `TestCarriedBytesMatchTheScheduler` (admission) compares the model with the scheduler, to 1 % of the volume.

**Cost.** A binary search for each admission while another customer has a backlog. Unused credit of streams without a known length is not counted in the volume, because idle connections would then cause refusals.
