# Restarted gateways without a checkpoint refused `status` and the override

**Found by** a model tester of storage.

**Symptom.** After a power loss that one of three gateways did not survive, both commands failed with "has no registry", and the message advised a restore.

**Cause.** A recovering replica applies no entry, so its only registry was the checkpoint's, and none is written before the log reaches 32 MiB.

**Fix.** At a start, the control replica executes its committed entries on a copy of its state, and publishes that view, not yet current. It logs its commit index after it applies entries, so the last change is included. Storing `view` on replicas was rejected on paper: that file could be ahead of a log that an override has cut.

**Test.** `TestOverrideResumesRestartedGatewaysWithoutACheckpoint`.

**Cost.** One more small log record for each batch of control entries. A start executes the control entries after the checkpoint twice.
