# offsets-6: an override on a survivor that missed a forward correction expires bytes on board

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: fixed.

**Symptom.** That of [offsets-4](offsets-4.md).

**Cause.** The rebooted survivor lacked the offset, and could not measure the step.

**Fix, test and cost.** Those of [offsets-1](offsets-1.md): the offset is never positive. On the executables the bytes arrive.
