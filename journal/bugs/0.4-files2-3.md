# files2-3: an object had no `stored` event

Found by the export's property test, which then left the case out.

**Symptom.** The gateways joined a file, the commit of its event failed, and a rule of the bucket removed all its parts. The agent deleted the file, and no event named the object.

**Cause.** Only a remaining part made an exporter repeat that commit.

**Fix.** A query that finds the transfer's own object without a record publishes the event before it answers. It does not if so many later transfers have records that this one may have been evicted. An agent of 0.4 sends no query.

**Test.** `TestObjectWhosePartsHaveGoneGetsItsEventOnce`. `TestAgentThatFollowsTheAnswersLosesNoFile` no longer leaves the case out.
