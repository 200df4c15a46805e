# lifecycle-5: a spacecraft had no rescue mode before its first update

Found by a model tester.

**Symptom.** With one payload's device busy, the process exited at every start, and the update that removed the payload never arrived.

**Cause.** The installed executable carried the traffic itself until the first update, without a supervisor.

**Fix.** The supervisor always runs, and the other path is deleted. See [the supervisor](../spacecraft-supervisor.md).

**Test.** `TestSpacecraftWithoutUpdatesHasRescueMode`, `TestSpacecraftWithoutUpdatesIsRepairedInRescueMode`.

**Cost.** Each spacecraft has a second process.
