# recover-6: an override after an abandoned restore lost the commands of added shards

**Found by** a model tester of recovery, with separate processes.

**Symptom.** Every gateway that knew an added shard was down. The operator ran `cluster restore`, installed nothing, and overrode instead. A saved stream was not found, although its gateway returned with its disk.

**Cause.** A restore replaces the placements in the deployment directory, so the override sent no membership ([keeper-2](keeper-2.md)), and the shard was created again.

**Fix.** The restore first writes its source's membership to `membership.json`, and the override sends that. Gateways of an installed restore ignore it, because its generation differs.

**Test.** `TestRestoreKeepsTheMembershipForAnOverride`. On the executables the stream is kept.

**Cost.** One more file in the deployment directory.
