# link-11: a station whose receiver has failed stays selected

Found by a model tester of the link. A healthy overlapping station carried nothing.

**Cause.** The spacecraft ranked stations by whether it heard them, and not by whether they heard it.

**Fix.** A station that repeats its hello for 1.5 s and acknowledges nothing ranks below the others, until it acknowledges a frame.

**Test.** `TestStationThatHearsNothingLosesTheSelectionUntilItRecovers`.

**Cost.** None. It needs the spacecraft's upgrade.
