# quorum-2: after two overrides, a station kept the superseded registry and plan

**Found by** the model that fixed [keeper-1](keeper-1.md), by reading, and reproduced with separate processes.

**Symptom.** The first override's survivor was paused, and the station emptied, during a second override. The survivor then ran for 8 s without reaching a gateway. The station copied its view, ignored a new pass, and carried nothing.

**Cause.** That view had the higher revision. The leader continued above a gateway's revision only, because a station could exhaust the versions with false ones.

**Fix.** The leader asks such a station for the last entry of its change log. If that is authentic, and missing from the committed log after a barrier, the leader continues above the station's revision, which it limits to 2^20 above the entry. So repeating an entry skips nothing beyond that limit.

**Test.** `TestStationLeavesASupersededViewThatItsLastChangeProves`. On the executables, the station returns to the committed plan, and the command is delivered.

**Cost.** One request for each subscription of such a station. It needs a connection to the control group's leader.
