# leads-38: a pulled file lost its executable bit

Found by a model tester of other testers' leads.

**Symptom.** Mode 755 became 644, unlike in a directory pull.

**Cause.** The partial file never got the receipt's mode.

**Fix.** It gets the executable bits that the umask allows.

**Test.** `TestRepeatedPullSeesALaterPush`.

**Cost.** None.
