# passes3-1: a new leader ignores the account of a station that was cut off

- **Found by:** a model tester, in the fix of [links-7](0.4-links-7.md). 0.4 does not have it.
- **Symptom:** A station transmitted an uplink-only pass without its backhaul, the leader restarted, and the backhaul returned. The second later pass repeated those bytes: the payload had 949 kB instead of 1,465.
- **Cause:** The log had the presumed range, but only the leader's memory knew which station to ask. So nothing ended the presumption.
- **Fix:** The range names its contact and station, and a new leader requests the account again.
- **Test:** `TestNewLeaderTakesTheAccountOfASilentStation`.
- **Cost:** Two logged names for each presumed stream. Of two silent stations, a new leader asks only the first, and then repeats the second's bytes once.
