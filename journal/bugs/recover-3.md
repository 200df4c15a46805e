# recover-3: a forward correction of cluster time expires saved bytes early

**Found by** a model tester of recovery, with separate processes.

Status: fixed for the gateways' queues and jobs after the documented correction. The cases under "What remains" are open.

**Symptom.** A cluster that had started an hour behind was corrected. A command with a lifetime of 30 minutes expired after 4 s.

**Cause.** A forward step only undid backward ones, even if it was measured.

**Fix and test.** Those of [recover-1](recover-1.md). On the executables the command is delivered.

**Cost.** If all gateways' machines were frozen, with their boot clocks, the correction extends lifetimes by the frozen time. The gateways cannot tell that from clocks that were behind.

## What remains

- Bytes on board still expire early, which the expected failure `recover-3` shows. A fix needs the epoch in the link's time messages and deadlines, and was not attempted.
- A forward step at a reboot of all gateways leaves the same disks and clocks as downtime, which must count towards a lifetime.
