# After an override, a lost stream's ID was reused

**Found by** a model tester of the known bugs.

**Symptom.** A command that the override lost had no event. The next stream got its ID, so it read `delivered`.

**Cause.** Stream numbers and event sequences continued from the shortened log.

**Fix.** A shard's first leader in a higher fence epoch commits that epoch before it serves. Stream numbers and event sequences then skip ahead, and every reader gets a `restored` event with the reason `recovery_overridden`. Advancing the registry's generation was rejected on paper: a shard can resume before the control group, and readers would get all retained events again.

The control group skips its IDs in the same way (see ops-3).

**Test.** `TestOverrideIsReportedAndReusesNoStreamIDOrEventSequence`.

**Cost.** A new command. The event comes once for each shard, even if nothing was lost, and later stream numbers take 4 bytes on the link.
