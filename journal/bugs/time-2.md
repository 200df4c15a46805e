# time-2: after a correction of cluster time, deadlines keep their wrong times

Status: open. It is what remains of passes-1.

**Found by** a model tester of the link. A command with a lifetime of 10 s, saved while the clocks were an hour ahead, ran in a pass after the correction, over 15 s later. By reading, the expiry of tokens and invitations, idle and confirmation timeouts, and retention are late by the same error.

**Cause.** Deadlines are absolute, and the size of a step is unknown if the machines rebooted.

**Failed attempt.** At a new epoch, a shard limited the deadlines of unreleased streams to the current time plus their lifetime. It was written and withdrawn before a run: a shard cannot tell which epoch is the wrong one. A reboot with clocks far behind would shorten correct deadlines, and the forward correction would then expire the whole queue early. A fix needs the measured step, the epoch of each deadline, and both on the spacecraft too.

**Test.** The expected failure `time-2`.
