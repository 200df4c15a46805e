# files3-2: the agent evicted a file that the ground had reported missing

Found by a model tester. It came with the fix of [outbox2-4](0.4-outbox2-4.md).

**Symptom.** A restore lost a file that waited in `.passvpn/sent`, and a pass followed while the payload was off. The payload wrote a large image, and its agent deleted the only copy for its space.
The spacecraft had the answer that the file was missing. In a second case, it had discarded its answer because of the restore.

**Cause.** The first scan evicts, and the earlier answers were used only 5 s later. A discarded answer was not used at all.

**Fix.** The earlier answers precede the first check. A missing file returns to the outbox. One whose answer the spacecraft no longer has is not evicted until the next answer.
Sending it again instead would repeat up to half of the disk after each restart of the spacecraft, which also loses the answers.

**Cost.** After a restore or a restart of the spacecraft, such files yield no space until the next two-way pass.

**Test.** `TestLinuxEvictionFollowsTheLatestAnswer`.
