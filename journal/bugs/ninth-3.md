# ninth-3: a pull does not resume with another token

Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A token expired during a pull, and the payload removed the file after its reply. A repeat with another token of the same device failed with "no such file", although the whole reply was in custody.

**Cause.** `newTransferCommand` names the state subdirectory by a hash of the token. From reading, a 401 also clears the record's stream, and removes its spool and checkpoint.

**Fix.** A 401 keeps the record, the spool and the checkpoint. The record names its cluster. A pull without a stream of its own looks for its record in the other tokens' subdirectories, and continues there
if the gateways let it acknowledge offset 0 of that reply, which only the same engineer may.

**Rejected.** One subdirectory for each engineer needs the engineer's name, which a profile lacks, and a migration.

**Test.** `TestPullContinuesWithAnotherTokenOfItsEngineer`. On real processes, a repeat with another token stored a reply whose file the payload had removed.

**Cost.** One read in each subdirectory. A record of 733a6d77 or earlier names no cluster, so only its own token continues it. Delta bases stay with their token.
