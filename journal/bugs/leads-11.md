# A station's restart lost up to 30 s of its change log

**Found by** a model tester of other testers' leads.

**Symptom.** A restore revived a device whose revocation the station had received.

**Cause.** The write of a large view was delayed, had no fsync, and was dropped at exit.

**Fix.** A station writes a view with a new log entry at once, with fsync, and flushes its view at exit.

**Test.** `TestStationStoresEachLoggedChangeWithoutDelay`.

**Cost.** A station rewrites its view for each registry change; changes during a write share the next one.
