# recover-3: a forward correction of cluster time expires saved bytes early

**Found by** a model tester of recovery, with separate processes.

Status: fixed for the documented correction. The case under "What remains" is open.

**Symptom.** A cluster that had started an hour behind was corrected. A command with a lifetime of 30 minutes expired after 4 s.

**Cause.** A forward step only undid backward ones, even if it was measured.

**Fix and test.** Those of [recover-1](recover-1.md). On the executables the command is delivered.

**Cost.** If all gateways' machines were frozen, with their boot clocks, the correction extends lifetimes by the frozen time. The gateways cannot tell that from clocks that were behind.

**On board.** Bytes there still expired early, because the spacecraft's clock took the step. [Link time](../link-time.md) hides it (`TestMeasuredStepsKeepLifetimesOnBothSidesOfTheLink`), and on the executables the command is delivered.

## What remains

A forward step at a reboot of all gateways leaves them the same disks and clocks as downtime, which must count towards a lifetime. The expected failure `recover-3` shows it.
