# files-31: `pull` took a second source for its destination

Found by a model tester of file transfers.

**Symptom.** `pull sat-001:a.log sat-002:b.log` wrote a local file named `sat-002:b.log`.

**Cause.** The last argument was compared only with the first target.

**Fix.** A last argument that starts with any target's name and a colon is a usage error.

**Test.** `TestRepeatedPullSeesALaterPush`.

**Cost.** None.
