# offsets-4: a restore without a file after a forward correction expires bytes on board

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: fixed.

**Symptom.** A payload's 100,000 saved bytes with a lifetime of 30 minutes never arrived.

**Cause.** The restore lost the positive offset, so link time stepped forward.

**Fix, test and cost.** Those of [offsets-1](offsets-1.md): the offset is never positive. On the executables the bytes arrive.

**What remains.** Losing a negative offset makes deadlines on board late. Bytes with a lifetime of 60 s reached a device that connected after 70 s, and did not on b2624549. It is an expected failure of `time-2`.
