# outbox2-4: a restore after the last pass loses the files of a payload that was off

The stated cost of [files2-1](0.4-files2-1.md), reproduced by a model tester.

**Symptom.** The gateways answered a query while the payload was off, and were then restored. The payload started before the next pass, and deleted files that the ground had lost.

**Cause.** Nothing on board can know of a restore before the next two-way pass. A spacecraft of 0.4 also lacks the fix of [outbox2-1](0.4-outbox2-1.md).

**Fix.** Such a file [moves to `.passvpn/sent`](../sent-files.md) unless the answer says that its consumer has it. It returns to the outbox if a later answer lacks it. That also covers a spacecraft of 0.4.

**Open.** A lack of space still evicts it, and no fix for that [is possible](../sent-files.md#what-no-design-can-do). `TestLinuxUnverifiedFileOutlastsALackOfSpace` is expected to fail.

An outbox that is a file system of its own keeps no file, whatever its free space, because the rename fails. A model tester lost a file so with 95 % free. `TestLinuxOutboxOnItsOwnFileSystemEmptiesOnAnEarlierAnswer` expects that failure.
A second directory of sent files in the outbox would fix it. The outbox's writers could create that directory, so the agent must not trust its names. Leaving the files in the outbox would hash all of them at each start.

**Test.** `TestFileThatIsLostAfterAnEarlierAnswerIsSentAgain`, `TestNoFileOfAPayloadThatIsOftenOffIsLost`, `TestUnverifiedFileIsRemovedOnAPresentAnswerOrOnceItIsTaken`, `TestFileIsTakenOnlyOnceNoPartIsInTheInbox`.
