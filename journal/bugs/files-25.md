# files-25: a repeated pull discarded a reply that was on the ground

Found by a model tester of file transfers.

**Symptom.** After 256 MiB, the repeat cancelled the reply and waited for the next pass.

**Cause.** A reply decompresses only from its start, which the first command had freed.

**Fix.** The client keeps what it has read of the reply in its state directory, and a repeat reads that first. This also works with earlier agents.

**Test.** `TestRepeatedPullContinuesAPartlyFreedReply`.

**Cost.** A pull also writes its compressed reply to disk until it ends. Beyond 8 GiB there is no copy, and a repeat asks the payload for the rest.
