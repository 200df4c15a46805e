# passes-7: `max_autonomy_s` does not end a cut-off station's plan

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With a limit of 3 s, a station tracked a cancelled contact 15 s after the cut, and recorded its downlink.
- **Cause:** Only the uplink tested the limit.
- **Fix:** A station selects no contact once its updates have been unanswered for that long.
- **Test:** `TestStationTracksNoContactAfterItsMaxAutonomy`.
- **Cost:** None.
