# stress-16: downloads whose client did not read took 90 kB each

Found by a model tester of stress.

**Symptom.** 8,000 such downloads took 923 MiB on a gateway.

**Cause.** Beyond the budget, each still held 32 KiB of read-ahead, 32 KiB of send buffer and a goroutine.

**Fix.** Beyond the budget, a connection takes from custody only what its peer's window has room for, and one byte that starts the window probes. At a closed window its goroutine ends.
The peak was then 415 MiB; the report's control, whose client reads, had 247 MiB. A stalled connection still has one or two 8 KiB pages.

**Test.** `TestStalledReaderHoldsNoBytesBeyondTheBudget`.

**Cost.** While the budget is exhausted, a slow reader causes a read from the leader for each opening of its window.
