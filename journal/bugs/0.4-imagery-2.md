# imagery-2: the agent deleted a version that it had never sent

Found by a model tester.

**Symptom.** With one-second timestamps, an expedited file was rewritten after 0.7 s with the same length. The agent deleted it, and the ground had only the first version.

**Cause.** The removal compared the digest only after a change of ctime.

**Fix.** Every removal hashes the file, after the rename and outside the mutex that other removals need. A file that was read within 2 s of its first sighting is also compared once after those, so its next version does not wait.

**Test.** `TestWriteThatChangesNoTimeIsFound`.

**Cost.** One more read and SHA-256 of each file on the payload.
