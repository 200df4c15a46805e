# Stations ignored the plan after an override

Found by a model tester of the operator's tools.

- **Symptom.** After an override had lost 12 changes, a station never began a new pass, while `status` was healthy.
- **Cause.** The revision went backwards, and followers ignore a lower one.
- **Fix.** The control group's first leader in a higher epoch commits that epoch before it serves. The registry's version then skips 2^20, and its IDs and addresses skip as after an incomplete restore.
- **Tests.** `TestStationFollowsAndNoIDRepeatsAfterAnOverrideLosesChanges`.
- **Cost.** A new command and snapshot field. Each override of the control group leaves 256 spacecraft prefixes and 4,096 device addresses unused. Plan version numbers that were lost are used again.
