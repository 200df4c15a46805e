# ninth-3: a pull does not resume with another token

Status: open. Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A token expired during a pull, and the payload removed the file after its reply. A repeat with another token of the same device failed with "no such file", although the whole reply was in custody.

**Cause.** `newTransferCommand` names the state subdirectory by a hash of the token. From reading, a 401 also clears the record's stream, and removes its spool and checkpoint.

**Why it remains.** No fix has been tried. The subdirectory needs a name that is independent of the token and still separates engineers, and a migration of the existing ones, which also hold push jobs and delta bases.

**Test.** `test/knownbugs/files/token_expires_during_pull.py`.
