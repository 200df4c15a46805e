# kept-1: a repeat in a gap does not store a complete kept reply

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

Status: open. The README lists it as [single-1](single-1.md), its case for one file.

Found by a model tester of kept replies. It is a regression of the fix of [resumed-4](resumed-4.md), which stays because that bug lost data.

**Symptom.** A pull of an unchanged 20 MiB directory kept its reply on a full disk. The reply to a repeat was cut by LOS, or paused at the downlink limit.
With free space, a repeat in the gap waited for the next pass. It had stored 1 of 5 files after the LOS (2 runs), and 2 of 5 after the pause (1 run).
b2624549 stored all 5 in both cases, as did a control without the first repeat (1 run each).

**Cause.** An incomplete reply cannot be shown to be a duplicate, so it stays the current one. Nothing read the kept reply until it ended.

**Failed attempt.** In 80163673, a repeat in a gap wrote the files of a kept directory, changed no record, and exited 1. It stored 5 of 5 files in both cases. A model tester of that fix found two worse bugs, so it was undone:

- single-2: after a SIGKILL, the repeat overwrote files of the newer reply with older content (4 of 4 runs), because those are recorded only at the end of a batch.
- single-3: with space for exactly one copy, every later repeat failed with ENOSPC (3 of 3 runs).

Its parent passes both of their scripts.

**Test.** The expected failure `single-1`.
