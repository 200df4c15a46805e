# time-2: after a correction of cluster time, deadlines kept their wrong times

Status: fixed for the documented correction, on board by [link time](../link-time.md). The cases under "What remains" are open.
The two rules and the report to the spacecraft that follow expired bytes early. [recover-1](recover-1.md) and [recover-2](recover-2.md) replaced them.

**Found by** a model tester of the link.

**Symptom.** A command with a lifetime of 10 s, saved while the clocks were an hour ahead, ran in a pass after the correction, over 15 s later.

**Cause.** Deadlines are absolute, and nothing recorded the size of a step.

**Failed attempt.** At a new epoch, a shard limited the deadlines of unreleased streams to the current time plus their lifetime. It was withdrawn before a run: a shard cannot tell which epoch is the wrong one. A reboot with clocks far behind would shorten correct deadlines, and the forward correction would then expire the whole queue early.

**Fix.** The gateways measure the step against their resumed time, and each epoch carries the sum of such steps (`fleet.ClockOrigin`). A shard moves its deadlines in the command that records the epoch (`custody/correction.go`), and reports them again for the bytes that wait on board.
After a reboot it uses the time since its last command, which is never below the true step. Two rules keep a deadline from becoming early:

- Each stream records how far it was moved back, and a forward step undoes at most that. Moving it further would extend lifetimes by the time for which the machines were off or frozen.
- A deadline from before a reboot that went forward is not moved back, because the error may have begun with that reboot.

A first version used only measured steps. After a reboot, a lifetime of 25 s was still 3,625 s, and it could not undo a wrong step at a reboot.

**Test.** `TestDeadlinesMoveWithAStepOfClusterTime`, `TestCorrectedDeadlineReachesBytesThatWaitOnBoard`, `TestOriginSumsTheMeasuredCorrections`.
With separate processes and an error of an hour, a command with a lifetime of 25 s expired in each of these cases, and one of 200 s was delivered:

| Case | Its lifetime afterwards |
|---|---|
| The documented correction, with the command queued or on board | 25.0 s |
| A correction with a short reboot | 26.8 s |
| A wrong step back and its correction, with or without reboots | 25.0 s |

**Cost.** Command revision 4, and additive fields in the snapshot, the clock's messages and the file `time`. A spacecraft only lowers deadlines, so one that it heard under a wrong step back stays early there.

## What remains

| Late by | What | Why |
|---|---|---|
| The time from the shard's last command until the gateways return, and at most the error | Any deadline, if all gateways reboot at or after the correction. The expected failure `time-2` shows it | A longer outage with a larger step leaves the same disks and clocks as a shorter one with a smaller step. Assuming the former expires saved bytes early |
| The same bound for each earlier reboot of all gateways | The deadlines of a stream or a datagram from before that reboot | The error may have begun with that reboot |
| The error | A job's deadline, after any reboot since it was set | [recover-4](recover-4.md) |
| The part of the step that link time does not hide, or until the ground's cut arrives | The deadlines on board, after a reboot of all gateways or the upgrade | [recover-2](recover-2.md), [recover-8](recover-8.md) |
| The error | Invitations, renewable tokens, and retention | Not attempted. The registry records no epoch ([tokens-1](tokens-1.md)) |
