# recover-4: a push was installed after its lifetime, after a backward correction

**Found by** a model tester of recovery, with separate processes.

**Symptom.** A push with a lifetime of 40 s was saved an hour ahead. After the correction its agent restarted, and a pass 55 s after the push installed it.

**Cause.** `Transfer.Deadline` is in a record that custody does not interpret, so it kept its wrong time, and the resuming stream got the rest of it.

**Fix.** The transfer stores its epoch's `ClockOrigin`, and `getRemainingLifetime` adds the measured steps since, in either direction.
Following the shifts of the job's streams was rejected: it misses a step between two streams, and so can expire the job early.

**Test.** `TestMeasuredStepsKeepTheRemainingLifetimeOfAJob`. On the executables the job now expires.

**Cost.** An additive field in the record. After a reboot of all gateways the origins are unrelated, and the deadline has its first value ([time-2](time-2.md)).
