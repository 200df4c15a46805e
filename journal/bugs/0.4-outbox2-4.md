# outbox2-4: a restore after the last pass loses the files of a payload that was off

The stated cost of [files2-1](0.4-files2-1.md), reproduced by a model tester.

**Symptom.** The gateways answered a query while the payload was off, and were then restored. The payload started before the next pass, and deleted files that the ground had lost.

**Cause.** Nothing on board can know of a restore before the next two-way pass. A spacecraft of 0.4 also lacks the fix of [outbox2-1](0.4-outbox2-1.md).

**Fix.** Such a file [moves to `.passvpn/sent`](../sent-files.md) unless the answer says that its consumer has it. It returns to the outbox if a later answer lacks it. That also covers a spacecraft of 0.4.

That first fix still lost files in three ways, which a model tester found:

| Case | Fix |
|---|---|
| The outbox is a mount point, so the rename failed, and the file was deleted with 95 % free | Each mount has a store of its own. The outbox's writers can replace it, so the agent follows no symbolic link there, and takes no name outside the outbox |
| At most 16,384 files were kept, to bound the time of a check | The limit is gone. The agent lists the stores once, and then reads the disk only for files whose state changes |
| A file was evictable unless a query had marked it as in doubt, and only the oldest 1,024 transfers have a query | Eviction needs evidence instead: the spacecraft must still have the receipt of the answer. The mark is gone |

**Limit.** A lack of space still evicts a file, and no fix for that [is possible](../sent-files.md#what-no-design-can-do). The ground now names each such file that it lacks, in a `file_lost` event.

**Cost.** About 200 bytes of memory for each kept file, and the name of each evicted file on the downlink.

**Test.** `TestFileThatIsLostAfterAnEarlierAnswerIsSentAgain`, `TestNoFileOfAPayloadThatIsOftenOffIsLost`, `TestUnverifiedFileIsRemovedOnAPresentAnswerOrOnceItIsTaken`, `TestFileIsTakenOnlyOnceNoPartIsInTheInbox`, `TestLinuxMountInTheOutboxKeepsItsSentFiles`, `TestLinuxSentFilesAreLimitedOnlyByTheirSpace`, `TestLinuxNoFileIsEvictedAfterARestoreThatTheSpacecraftHasHeardOf`, `TestLinuxGroundLearnsOfAnEvictedFileThatItHasLost`, `TestRemovedFileGetsOneEventIfTheGroundLacksIt`.
