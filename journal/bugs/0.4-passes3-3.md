# passes3-3: after a change of leader, a cut-off station's spool counts as empty

- **Found by:** a model reviewer, and shown by a model tester.
- **Symptom:** `route explain` omitted the spool, and the estimate skipped its pass. The station delivered the stream, and the pass was reported `missed` instead of `unconfirmed`.
- **Cause:** Only the staging leader knew the spool's size.
- **Fix:** The logged spools have their sizes, sampled at most every 5 s. A leader uses that until it hears the station.
- **What failed:** Logging the size only when the station is cut off. A leader that stopped 3 s after the cut had not noticed it yet.
- **Test:** `TestNewLeaderKnowsTheSizeOfACutOffSpool`.
- **Cost:** One small commit every 5 s for each spool whose size changes. [passes3-6](0.4-passes3-6.md) remains.
