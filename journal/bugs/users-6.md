# users-6: parts that were copied to the next bucket late were ignored

**Found by** a model tester of the clients.

**Symptom.** After `bucket remove`, `bucket set` and the arrival of the last part, a copy of `.passvpn-parts` had no effect until the next outbox file.

**Cause.** The exporter listed that directory only when the inbox's waiting parts changed.

**Fix.** It also lists it every 30 s while a file is incomplete.

**Test.** `TestPartsThatAreCopiedToTheBucketAreFound`.

**Cost.** One listing in 30 s for each such inbox. By reading: an empty inbox has no exporter, so a file whose later parts have all moved too waits for the next large outbox file.
