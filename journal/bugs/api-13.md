# api-13: a revoked token read a reply through a partitioned gateway

**Found by** a model tester of the API. It read 60 MiB after the revocation.

**Cause.** A running read used only the local replica and registry.

**Fix.** It asks the shard's leader, which checks the token, whenever a second has passed.

**Test.** `TestRunningReadEndsWhenTheLeaderRejectsItsToken`.

**Cost.** One call a second, and a read stops while its shard has no leader.
