# record-8: stream retry took the body of a pending push, so a cancelled job was installed

Found by a model tester of client records.

**Cause.** The failed stream of a job counted as retryable, and its retry was a stream that the job neither followed nor cancelled.

**Fix.** A stream that is retained for a job, or that the gateways opened for one, is not retryable. A filter skips it, and a retry by ID is a conflict. Logged commands below revision 3 keep their effect.

**Test.** `TestStreamOfAJobIsNotRetried`.

**Cost.** None: the job resumes by itself, or by `job retry`.
