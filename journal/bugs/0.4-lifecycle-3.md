# lifecycle-3: a damaged executable also undid the configuration, without a report

Found by a model tester.

**Symptom.** After one flipped bit, the spacecraft ran the previous configuration for good, and `status` showed no fallback.

**Cause.** The selector had a replacement of its own, which overwrote the whole current slot.

**Fix.** That replacement is deleted. A damaged executable is a failure like a crash, so three reads must fail, the replacement is checked, and `status` names it.

**Test.** `TestDamagedExecutableKeepsConfigurationAndIsReported`.
