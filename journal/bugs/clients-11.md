# clients-11: a repeated pull reported an old error

Found by a model tester of the clients.

**Symptom.** A pull of an absent file was interrupted. After an installed push, its repeat still failed with "no such file".

**Cause.** Only an earlier reply that had succeeded was checked with the payload.

**Fix.** An error in an earlier reply causes a new request.

**Test.** `TestRepeatedPullIgnoresAnEarlierError`.

**Cost.** In a gap, the repeat waits for the next pass.
