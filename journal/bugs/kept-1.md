# kept-1: a repeat in a gap does not store a complete kept reply

Found by a model tester of kept replies. It is a regression of the fix of [resumed-4](resumed-4.md).

**Symptom.** A pull of an unchanged 20 MiB directory kept its reply on a full disk. The reply to a repeat was cut by LOS, or paused at the downlink limit.
With free space, a repeat in the gap waited for the next pass. It had stored 1 of 5 files after the LOS (2 runs), and 2 of 5 after the pause (1 run).
b2624549 stored all 5 in both cases, as did a control without the first repeat (1 run each).

**Cause.** An incomplete reply cannot be shown to be a duplicate, so it stays the current one. Nothing read the kept reply until it ended.

**Fix.** `storeKeptDirectoryInGap` writes the kept reply's files, except over those of a newer reply. It frees no byte and changes no record, so the repeat in the next pass continues as before.
The pull exits 1, because exit 0 would end it while the newer reply may have the only copy of other content.

**Test.** `TestLinuxRepeatInAGapStoresTheKeptDirectoryBeforeAnIncompleteReply`. On real processes, 5 of 5 files were stored in the gap in both cases, and the repeat in the next pass exited 0.
For a directory that had changed, and that the payload then removed, that repeat stored the newer content.

**Cost.** Such a repeat in a gap exits 1 and does not wait for the pass. The newer reply then needs space for one file beside the stored directory.

**Limits, from reading.** The repeat still needs the pass, or a `stream cancel` of the newer reply, for a single file (since reproduced as [single-1](single-1.md)), and for a kept reply that is incomplete or whose start was freed at the downlink limit.
So it does if bytes of the newer reply were freed without a checkpoint, as with an agent of 73b1aa6.
