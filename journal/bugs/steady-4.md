# steady-4: `plan diff` omitted `--after` streams that fit a pass only one at a time

Found by a model tester of the fix of [console-3](console-3.md).

**Symptom.** Four streams of 600 kB followed one command, and only a pass of 1 MB remained for them. The diff listed none, and two expired.

**Cause.** Each dependent stream was forecast as if it had the uplink to itself after the report.

**Fix.** Streams that the same report releases share that volume.

**Test.** `TestDependentStreamsShareTheVolumeAfterTheReport`.

**Cost.** None.
