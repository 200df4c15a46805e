# leads-24: `push --after` failed when its dependency resumed

Found by a model tester of other testers' leads.

**Symptom.** After an agent restart, the first push was installed, and the second failed, also after `job retry`.

**Cause.** The dependency named a stream, and a resumed job has a new one.

**Fix.** If that stream fails and belongs to a job, the gateways wait for the job's outcome and then send the dependent push. A retry follows the job too.

**Test.** `TestDependentPushFollowsAResumedJob`.

**Cost.** A new stored field. After a resumption the dependent push waits for a receipt, not only for delivery. `send --after` still names one stream.
