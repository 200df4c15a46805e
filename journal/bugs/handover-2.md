# handover-2: loss that alternated between two stations cost a third of the uplink

A regression of the fix of [streams-5](streams-5.md).

**Found by** a model tester of handovers.

**Symptom.** A loss of 50 % moved between two stations every 4 s. 2.4 to 2.8 MB arrived, against 3.6 to 3.9 MB with 733a6d77.

**Cause.** Three samples take 3 to 4 s, so each handover came as the loss moved to the new station.

**Fix.** A hold-down. After a handover for loss, the selected station's loss causes no other until the comparison has had the same result for 10 s. All other reasons for a handover apply at once.

**Failed attempt.** Doubling the delay after each handover gave 0.95 at periods of 4 to 15 s, but 0.88 at 30 s.

**Test.** `TestAlternatingLossCausesFewHandovers`. Goodput in virtual time, relative to what one station's radio delivers:

| Period | 4 s | 5 s | 6 s | 10 s | 15 s | 30 s |
|---|---|---|---|---|---|---|
| Before | 0.62 | 0.66 | 0.76 | 0.96 | 1.05 | 1.19 |
| After | 0.95 | 0.95 | 0.95 | 0.95 | 1.05 | 1.19 |

The worst of ten periods is 7.5 s, with 0.91. With separate processes, 3.5 to 3.7 MB arrive (4 runs).

**Cost.** If lasting loss moves to the new station within 10 s of a handover, the next handover is 10 s later.
