# sixth-5: an idle connection failed the stop of connect after a whole silent pass

Status: open, as a case of [third-2](third-2.md), whose script shows it.

Found by a model tester of the clients' fixes.

**Symptom.** A connection was idle through a gap and a pass. A stop in the next gap exited 1, and claimed that no downlink had been seen.

**Cause.** After one probe without a downlink, `connect` probed again only at the stop.

**Not fixed.** More probes would widen the false success of [sixth-6](sixth-6.md), since a backlog can hold a download for a whole pass. They are removed. The message is now true, and the exit code is still 1.
