# After a restore, a payload's stream is delivered a second time

Status: open. The stream is still delivered twice.

**Found by** a model tester of other testers' leads.

**Symptom.** A stream that was delivered in a receive-only pass reached the engineer's server again after a restore.

**Cause.** The spacecraft had heard no report, and opened the stream again at a ground that had no record of it.

**Fix.** None yet. A design that has not been run: the spacecraft records the ground's generation at a stream's first release, and sets `Report.IsConnected` when it opens the stream at another generation. The ground then publishes an event and keeps the bytes readable, but does not dial the device. Cutting such streams on board would lose all that was transmitted during the outage.

**Test.** None.

**Cost.** None.
