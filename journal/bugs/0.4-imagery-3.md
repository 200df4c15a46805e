# imagery-3: `stream priority` on a part kept its file out of the bucket

Found by a model tester.

**Symptom.** An expedited file's part was set to `bulk`. It went to the bucket, the others stayed in the inbox, and they were never joined.

**Cause.** The priority selected the direct export, which names parts for the routine lane, while the port selected the lane of the others.

**Fix.** The port also excludes a stream from the direct export. A part that 0.4 named for the wrong lane is recognized by its stream's port.

**Test.** `TestExpeditedStreamIsStoredAtOnce`, `TestExpeditedPartThatRelease04ForwardedIsJoined`.
