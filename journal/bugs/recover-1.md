# recover-1: a wrong forward step and its correction expired the queue early

**Found by** a model tester of recovery, with separate processes.

**Symptom.** The gateways restarted 40 s ahead, and were corrected. A command with a lifetime of 70 s expired after 30 s. The fix of [time-2](time-2.md) had introduced this.

**Cause.** A forward step moved only deadlines that had moved back before, but a backward step moved all that looked later than the epoch's start.

**Fix.** One rule replaces those cases: every step is added to every deadline, or at a reboot its upper bound. A positive bound is usually downtime, so it is deferred, and only cancels backward steps (`deadlineCorrection`).
Each stream holds its deferred step, as does each epoch's range of datagrams, so nothing is classified by its time. What is older than the last epoch of revision 3 never moves back.

**Test.** `TestChainOfStepsKeepsRemainingLifetimes` runs 90 seeded chains of 12 steps, with a save before each (600 passed too, but took 88 s under the race detector). Measured steps keep each lifetime exactly, and a reboot adds at most the time between the commands around it. Only an uncorrected forward step at a reboot shortens one ([recover-3](recover-3.md)).
On the executables, with an error of 25 s, a deadline moved by -25.0 s before and by 0.0 s now. With 40 s the pass opens under the wrong time, and now delivers the command.

**Cost.** A reboot with clocks behind and its correction extend a lifetime by that reboot's unobserved time. A stream's later bytes share its deferred step, so a correction can leave them late.
