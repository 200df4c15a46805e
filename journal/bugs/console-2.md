# console-2: a restore stated a horizon for the whole fleet

Found by a model tester of the operator's tools.

**Symptom.** The spacecraft or station with a backup's last contact was removed. After the restore, sends to other spacecraft got `contact_volume`, and `status` lost `plan_ending`.

**Cause.** A horizon counts as stated if it differs from the end of the last contact. The backup, the restore and the replay of a removal each kept a derived horizon while they dropped contacts.

**Fix.** All three keep only a stated horizon. The replay does so from revision 2 of the recovery step.

**Test.** `TestReplayedRemovalOfTheLastContactStatesNoHorizon` and `TestRestoreKeepsOnlyAStatedHorizon`. On real processes, both removals now keep the warning and admit the send.

**Cost.** None.
