# dashboard-1: An account without a grant saw recordings

Found by a model tester.

**How it showed.** `queue list` showed a spacecraft, its recorder and its bytes to a restricted account without a grant.

**Cause.** `visitRecordings` checked only the customer, and its rows were added after the filter of grants.

**Fix.** It requires a payload that the caller may see.

**Test.** `TestQueuesShowRecordingsOnlyOfGrantedPayloads`.
