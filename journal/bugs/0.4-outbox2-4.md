# outbox2-4: a restore after the last pass loses the files of a payload that was off

The stated cost of [files2-1](0.4-files2-1.md), reproduced by a model tester. Open.

**Symptom.** The gateways answered a query while the payload was off, and were then restored. The payload started before the next pass, and deleted files that the ground had lost.

**Cause.** Nothing on board can know of a restore before the next two-way pass. A spacecraft of 0.4 also lacks the fix of [outbox2-1](0.4-outbox2-1.md).

**What to try.** Move such files to `.passvpn/sent` until the space is needed or a later answer agrees. That narrows the case, but cannot close it while a payload that is never on in a pass must free its disk.

**Test.** `TestFileThatIsLostAfterAnEarlierAnswerStays`, an expected failure.
