# orbit-6: no `delayed` event although the station returned

**Found by** a model tester of passes. A station was paused through its pass, or cut off in a pass without a carrier, and returned as the same process. The staged command arrived a pass later, with `delivered` only.

**Cause.** Only a station's restart ended the presumption that it had transmitted its spool, and the command arrived before the next update of the estimates.

**Fix, test and cost.** As for [history-13](history-13.md): the spacecraft's tallies prove the slip when the bytes arrive.
