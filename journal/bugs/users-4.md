# users-4: `file delete` of a listed name that is not UTF-8 deleted nothing

**Found by** a model tester of the clients.

**Symptom.** The deletion of `caf%E9.log` ended `completed`, and the file stayed.

**Cause.** The agent encoded names in listings, and took those of deletions literally.

**Fix.** If the literal path does not exist, the agent deletes the one that a listing shows under that name. Decoding the name would be ambiguous, because a literal `%` is not encoded.

**Test.** `TestDeletionFindsAListedNameThatIsNotUTF8`.

**Cost.** Two paths with one listed name need two deletions.
