# leads-5: a repeated pull returned an old reply

Found by a model tester of other testers' leads.

**Symptom.** After an interrupted pull and an installed push, `pull` exited 0 with the content from before the push.

**Cause.** The recorded stream was reused at any age.

**Fix.** A reply that began before the command is confirmed by a second request with its digest, if the spacecraft is in contact or a job may have changed the path. Otherwise, in a gap, it is collected as before, and the command prints the time of its request.

**Test.** `TestRepeatedPullSeesALaterPush`.

**Cost.** One round trip. In a gap, a change by the payload itself cannot be known.
