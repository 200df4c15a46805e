# passes-3: a command that the fast uplink-only station loses waits behind an upload

Status: open for the delay under Cost. In the expected failure `passes-3`, a command waited 27 s.

**Found by** a model tester of the link. It and five later commands arrived only when the fast pass ended. This was a regression of the fix of record-2.

**Cause.** Any stream's progress hid another stream's hole from the stall detector.

**Fix.** The detector compares each stream by itself.

**Test.** `TestCommandThatTheFasterOneWayStationLosesIsRepairedBesideAnUpload`.

**Cost.** The repair still takes up to two timeouts, about 35 s at 2 Mbit/s, where 73b1aa6 took under a second but carried a fraction of the volume.
