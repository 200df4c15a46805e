# steady-2: small writes after a burst kept its end from the server

Found by a model tester of the fixes of [history-20](history-20.md) and [longgap-6](longgap-6.md). It was a regression of 8b3f2af2.

**Symptom.** A client wrote 2 MB, and then 10 bytes every 0.5 s. After 40 s on an idle link, the server still lacked 13 kB.

**Cause.** A run's rate was its average since its start, so each MiB kept the last byte withheld for another 64 s.

**Fix.** A run's surplus over the minimum rate is limited to 2 s of that rate.

**Test.** `TestSmallWritesAfterABurstAreNotWithheld`. On real processes, the server has the request after 8.2 s, against 8.1 s before the regression.

**Cost.** None measured.
