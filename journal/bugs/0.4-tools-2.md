# tools-2: a push after a restore reported `installed`, and sent nothing

- **Found by:** a model tester.
- **Symptom:** It continued a job from the backup, although a lost job had replaced the file.
- **Cause:** The absence of a later job was taken as proof, but the restore had lost those.
- **Fix:** Listed records have the time of the latest restore or override. No push continues an earlier job. See [the decision](../job-attempts.md#after-a-restore).
- **Test:** `TestPushContinuesNoJobFromBeforeARestore`.
- **Cost:** A plain push starts from byte 0. One with a command is refused, and needs `job retry` or `job cancel`.
