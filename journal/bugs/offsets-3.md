# offsets-3: a backward step that is undone after the upgrade leaves link time behind

**Found by** a model tester of [link time](../link-time.md), with separate processes.

Status: fixed.

**Symptom.** The next staged and uplink-only passes carried nothing.

**Cause.** The backward step was not hidden, but the forward one was.

**Fix, test and cost.** Those of [offsets-1](offsets-1.md): the offset is never positive. On the executables both passes deliver.
