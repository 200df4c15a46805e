# imagery-6: only the first and the last version of a gap arrived

Found by a model tester.

**Symptom.** An expedited file was replaced five times between passes. Three versions were never sent.

**Cause.** The scan ignored a name until the ground's confirmation.

**Fix.** It ignores a name only while the agent writes its streams. After that, a change starts the next version, and the replaced transfer removes and records nothing.

**Test.** `TestEachVersionOfAGapArrives`.

**Cost.** A file that is rewritten often in a gap now takes room on board for each version.
