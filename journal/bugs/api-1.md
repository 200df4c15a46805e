# api-1: a retry dropped `--after` (also history-7)

**Found by** a model tester of the API, and by one who checked a recorded history. An upload failed, so the command that followed it failed too. After `stream retry --state failed` the payload got the command before the upload.

**Cause.** `retryStream` built the new stream without `Dependency`.

**Fix.** The retry depends on the last retry of its dependency, and is a conflict if that is neither pending nor delivered. The report suggested finding that retry by its key, but such keys are not indexed in the archive, and a retried stream is archived within seconds. So the failed stream records `RetriedAs`, and the leader recalls the chain.

**Test.** `TestRetryNeedsItsDependencyToBeRetried` (httpapi), `TestRetryFollowsTheRetryOfItsArchivedDependency` (shard).

**Cost.** A stored field, and command revision 2. A dependency that 73b1aa6 retried and archived cannot be followed, so its dependent's retry is a conflict.
