# recover-5: after a restore or an override, every push of the client of 90501a9 failed

**Found by** a model tester of recovery, with separate processes.

**Symptom.** The push failed with `key_unverifiable`, which lasts for 30 days. The fix of [quorum-1](quorum-1.md) had introduced this.

**Cause.** That client opens a push's stream itself, with a durable key, and cannot set `is_key_new`.

**Fix.** The API treats such an open as it does a job's: one to the agent's port whose key begins with its job's label and its target. The agent installs one version once, on which that client's retries already rely.

**Test.** `TestRestoreRejectsNoPushOfTheFirstClient`. On the executables the push is installed.

**Cost.** None. That client's `send --idempotency-key` is still rejected in those 30 days, because it could deliver twice.
