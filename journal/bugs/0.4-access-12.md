# access-12: A partitioned gateway rejected valid tokens with 401

Found by a model tester.

**How it showed.** A token, grant or payload that was added during the partition gave 401, 403 or 404, which clients take as final.

**Cause.** The gateway took the absence of a record from its own registry for proof, after at most 250 ms.

**Fix.** Such a refusal waits for a barrier of the control group, and is 503 if that fails or finds a change. The wait of 250 ms is gone. See [the design](../access-checks.md).

**Test.** `TestStaleGatewayGivesNoFinalErrorOrWrongValue`.

**Cost.** A refusal takes one commit, and up to 20 ms more. A gateway makes at most 50 such commits a second.
