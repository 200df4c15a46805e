# passes3-5: two cut-off stations waste a pass if the later one answers first

- **Found by:** a model tester, in the fix of [links-7](0.4-links-7.md). 0.4 does not have it.
- **Symptom:** Both had transmitted their uplink-only passes, and both answered. A later pass still repeated the second's bytes: the payload had 1,441 kB instead of 1,916.
- **Cause:** Their passes share one presumed range, and an account could move only its start.
- **Fix:** An account that covers the end of the range moves that end.
- **Test:** `TestTwoSilentStationsCostNoPassOnceBothHaveAnswered`. Of three or more, one that answers before both of its neighbours is still repeated once.
