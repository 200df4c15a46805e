# split-6: after an override, a revoked token works while the revocation's copies are down

Status: open. It is the cost of the fix of [split-3](split-3.md).

**Found by** the model that fixed split-3, by reading, and reproduced with separate processes.

**Symptom.** A device was revoked while the survivor was down. The only station was down during the override, and the token then got 200 from `GET /v1/streams`.

**Cause.** No running node has the revocation, and access resumes after 5 s without the silent stations.

**Failed attempt.** Waiting for every station left a cluster whose station was down without access; see split-3.

**Test.** The expected failure `split-6`.
