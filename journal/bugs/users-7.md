# users-7: a name that ends with a backslash was `stored` without its content

**Found by** a model tester of the clients.

**Symptom.** SeaweedFS got the empty directory `scene/` for the outbox file `scene\`, and the inbox freed the file.

**Cause.** That store reads a backslash as a slash, and answers 200.

**Fix.** A bucket refuses a key that is no valid path under that reading, which also covers `..\`. The file gets the next candidate name, the last of which has `_` for each backslash.
Reading each object back was rejected, because it adds a request for each file and races with a consumer that deletes objects.

**Test.** `TestKeyIsAFileInAStoreThatSplitsAtBackslashes`.

**Cost.** Such names also change in stores that could keep them.
