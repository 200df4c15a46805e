# files3-1: a receive-only pass prevented the fallback to 0.4

Found by a model tester. It came with the fix of [core2-1](0.4-core2-1.md).

**Symptom.** A spacecraft was updated from 0.4, and a payload wrote for longer than its lifetime in a receive-only pass. After three crashes, the spacecraft entered rescue mode and carried no traffic. With a longer lifetime, 0.4 took over.
It needed crashes before the next checkpoint, which follows within 30 s. A failed trial did no harm.

**Cause.** The spacecraft logged `ExtendRelease`, which 0.4 cannot read. On board, `mayLogNewFormats` was always true.

**Fix.** The installed executable is the last fallback, so it must be able to read the log. `mayLogNewFormats` is now false under a supervisor of 0.4, which passes no `StorePath`.
Undoing that half of core2-1 would also have taken it from spacecraft that cannot return to 0.4.

**Cost.** core2-1 stays open for receive-only passes until 0.5 is installed by hand.

**Test.** `TestSupervisorOfRelease04KeepsBytesBehindAConditionalCut`. The fallback itself needs the executable of 0.4, and was checked by hand.
