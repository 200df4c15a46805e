# A waiting `cluster` command erased keys that another had saved

**Found by** a model tester of the operator's tools.

**Symptom.** `add-spacecraft` during `replace-gateway` lost the spacecraft's link key from secrets.json.

**Cause.** Each command read the file once, took no lock, and saved its whole copy.

**Fix.** A command that changes the directory locks it, and then reads it. It releases the lock while it waits for a new gateway or for replicas to move, and reads the directory again afterwards.

**Test.** `TestLockWaitsForAnotherCommandAndKeepsItsKeys`.

**Cost.** A second command waits, for instance while `install-keys` runs. The directory has a file `.lock`, and github.com/gofrs/flock is a direct dependency.
