# outbox2-1: a kept answer outlived a restore that the spacecraft knew of

Found by a model tester. It came with the fix of [files2-1](0.4-files2-1.md).

**Symptom.** A payload was off in every pass. The gateways answered its query, and were then restored. After a further two-way pass, the payload started in a gap and deleted files that the ground had lost.

**Cause.** A receipt lasted until its eviction, whatever the spacecraft had learned since.

**Fix.** A session with another ground epoch makes every confirmed receipt unknown. The agent then sends those streams again, as after a restart of the spacecraft.

**Test.** `TestDetachedInboxStreamGetsTheGroundsAnswerAsItsReceipt`.

**Cost.** After an override that lost nothing, streams that were confirmed while the agent was off come down twice. What remains is [outbox2-4](0.4-outbox2-4.md).
