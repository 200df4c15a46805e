# recover-8: after a backward correction, an uplink-only pass delivers nothing

**Found by** a model tester of recovery, with separate processes.

Status: open.

**Symptom.** After a correction by an hour, an uplink-only pass with a backhaul delivered no queued command. The next two-way pass did.

**Cause** (from the code, not confirmed). As in [time-3](time-3.md), the spacecraft's clock is still ahead: it steps back only over a lead that the age of a time message cannot explain, and only a round trip bounds that age.

**Why it stays.** Without that bound, a corrected time equals a delayed or recorded one. A fix needs the epoch in the link's time messages, as for [recover-3](recover-3.md), and was not attempted.

**Test.** The expected failure `recover-8`.
