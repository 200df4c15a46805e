# A shard that was moved before its first leader never started

Status: open. Fixed where two of the shard's gateways have run since they created the control group, as at the first start of up to five gateways. Otherwise `override-recovery` is still needed, and the simulator still runs it. A complete fix needs a record in the control group, committed before the shard serves, of which creation of the shard is valid.

Found by a model, in the simulator (seed 11025).

- **Symptom.** One of four gateways never came up and was removed. Its shards accepted no stream.
- **Cause.** Creating a group needed an answer from each replica, and a moved group without a log looks like one whose replicas are unreachable.
- **Fix.** A process that found all control replicas empty has forgotten nothing. A majority of such replicas of the first placement creates the shard after 3 s, even if it has moved.
- **Tests.** `TestNewClusterStartsAGroupWhoseGatewayNeverRuns`.
- **Cost.** A field in the recovery answer.
