# updates-1: slots that became read-only at run time prevented every update

Found by a model tester.

**Symptom.** After ext4 had aborted the file system of `config.slots`, each update ended `failed` with "read-only file system". A restart would have helped, but only an update causes one.

**Cause.** The installed executable chose between that directory and the spare one only at its start.

**Fix.** The slot tests the directory at each signed request, and stops if it has failed. The installed executable then starts again and chooses the spare, and the job repeats its request.
A periodic test was rejected, because it would write to the flash all the time. A supervisor of 0.4 has no spare, so its slot does not stop.

**Test.** `TestUpdateIsInstalledAfterTheSlotsFailWhileTheSpacecraftRuns`.

**Cost.** One rewrite of `state` for each request, and for each end of a slot.
