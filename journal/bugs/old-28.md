# old-28: delivery estimates name too early a pass

Status: open. No estimate can include traffic that is saved after it, and `push --dry-run` still counts another customer's backlog only up to the size of the caller's.

**Found by** a model tester of the known bugs. Beside another customer's expedited backlog, `push --dry-run` named the pass before the true one.

**Cause.** It subtracts the file from the passes' free volume, which hides the size of the others' backlog.

**Failed attempt.** ebc52f7 let the client name a length and a priority, and returned the scheduler's estimate. That named the right pass, but let any customer measure the others' backlog with read-only requests, so it was reverted.

**What no design can fix.** Two histories are equal until `send` prints its estimate. In one, another customer then saves traffic, or the radio loses frames, and the stream slips to the next pass.
The estimate is the same in both, so it is wrong in one. A slip gives a `delayed` event, and `stream show` has the current estimate.

**Why the dry run cannot be both right and private.** Let it name only the pass, and let that pass have the volume `V`. A bulk push of `n` bytes fits it if the others' backlog is at most about `V - n`.
Any correct answer so lets a binary search over `n` measure the backlog, with no byte saved and no event. Real uploads can do the same, but they leave records. The choice is between the two; ebc52f7 has the other one.
