# kernel-2: one failed read of an intact counter at a start failed the staged commands

- **Found by:** a model tester of link and disk faults.
- **Symptom:** After one EIO on the read of `counter_file`, or one ENOSPC on its first write, 3 of 3 staged commands failed with `spacecraft_state_lost`.
- **Cause:** `OpenCounter` took any read error for a lost file and overwrote it. After a failed write, it deleted the file at once.
- **Fix:** It repeats a read after EIO, and the replacement of a valid file after ENOSPC, with the wait that the log uses. A stop during that wait leaves the file as it is.
- **Test:** `TestLineageSurvivesATransientFaultOfTheCounterAtAStart`. With separate processes, all three commands are delivered after either fault.
- **Cost:** A counter that stays unreadable delays a start by 30 s, and then counts as lost. The log's 10 minutes were not used, because a failed device would cost that at every start.

## Remainder: EIO on the first write

- **Found by:** a model tester of streams. One EIO on the write still failed 3 of 3 staged commands.
- **Cause:** The fix repeated a read only after EIO, and a write only after ENOSPC.
- **Fix:** Both are repeated after either error. Each attempt writes a new file whole, so it relies on no failed `fsync`.
  A running spacecraft, which exited at the first EIO, repeats the write for 3 s before it does.
- **Test:** `TestLineageSurvivesATransientWriteErrorOfTheCounterAtAStart`, `TestCountedEntrySurvivesTransientWriteErrorsOfTheCounter`. With separate processes, all three commands are delivered.
- **Cost:** A valid counter that stays unwritable delays a start by 30 s.
