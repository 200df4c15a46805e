# streams-2: an uplink-only pass starts again after a handover, an extension or a station restart

Status: fixed. **Found by** a model tester of streams.

**Symptom.** In each case, 3.2 to 3.3 of 4.5 admitted MB arrived.

**Cause.** A station ignored the previous positions once it had a hop, and the leader sends them only after the earlier LOS. A restarted station was sent none.
A spool that was still being filled counted as idle, which ends all presumptions.

**Fix.** A one-way hop takes new positions, and keeps them until no presumed entry has arrived for 2 s. Such a stream keeps its priority, where it formerly followed all others.
A status says how many bytes still lack parity. After a restart or an overlap, which can cut that parity, the station continues from before those bytes.

**Test.** `TestUplinkOnlyUploadContinuesInANewSpool`; `TestRestartedUplinkOnlyStationRepeatsSkippedBytesWhenIdle` guards the repeat. On the executables, all three cases deliver 4.5 MB.

**Cost.** Two additive fields. As in [link-13](link-13.md), if the earlier part lost a span, the later bytes are useless until the repeat.
After an extension or a restart, the leader stages the skipped bytes first, at four times the uplink's rate, and the upload pauses meanwhile.
The positions of a contact in progress are not committed, so it starts again if its leader and its station restart together.
