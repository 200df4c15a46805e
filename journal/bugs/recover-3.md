# recover-3: a forward correction of cluster time expires saved bytes early

**Found by** a model tester of recovery, with separate processes.

Status: fixed for the gateways' queues and jobs after the documented correction. The cases under "What remains" are open.

**Symptom.** A cluster that had started an hour behind was corrected. A command with a lifetime of 30 minutes expired after 4 s.

**Cause.** A forward step only undid backward ones, even if it was measured.

**Fix and test.** Those of [recover-1](recover-1.md). On the executables the command is delivered.

**Cost.** If all gateways' machines were frozen, with their boot clocks, the correction extends lifetimes by the frozen time. The gateways cannot tell that from clocks that were behind.

## What remains

The expected failure `recover-3` shows both cases.

- Bytes on board expire early, because the spacecraft's clock takes the step. Hiding it in [link time](../link-time.md) delivered the command, but caused [offsets-1](offsets-1.md), [offsets-3](offsets-3.md), [offsets-4](offsets-4.md) and [offsets-6](offsets-6.md), and was undone.
- A forward step at a reboot of all gateways leaves them the same disks and clocks as downtime, which must count towards a lifetime.
