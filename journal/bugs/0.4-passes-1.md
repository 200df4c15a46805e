# passes-1: a cancellation omits a cut-off station, which delivers the command

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A station lost its backhaul, and its contact was moved. `stream cancel` printed only "recall confirmed", and the station delivered the command 5 s later.
- **Cause:** The leader forgot a spool once its contact had left the plan, and the API took an unlisted spool for a confirmed one.
- **Fix:** A spool stays listed until its station answers or its permit ends. A station now answers for a contact that it no longer has. The log has the list, for the next leader. The API compares with the spool's own end, and not with a plan.
- **Test:** `TestRecallStaysOpenWhileACutOffStationFollowsAnEarlierPlan`.
- **Cost:** A new command, twice in each pass. A station of 0.4 never answers for a removed contact, so it stays "not confirmed" until that pass would have ended.
