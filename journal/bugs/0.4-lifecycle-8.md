# lifecycle-8: one slow start prevented all updates

Found by a model tester.

**Symptom.** After a disk stall of 150 s in a start, no pass was long enough for a switch.

**Cause.** A switch waited for twice the start's elapsed time, without a bound.

**Fix.** The trial's timeout bounds it, since a longer trial fails in any pass. With the default, 125 s suffice.

**Test.** `TestStalledStartLeavesTimeForSwitchInShortestPass`.
