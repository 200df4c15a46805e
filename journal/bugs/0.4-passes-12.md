# passes-12: a slow backhaul stops a stream in all later receive-only passes

Status: open.

- **Found by:** a model tester, on release 0.4.
- **Symptom:** At 8 Mbit/s with a backhaul of 5 and no recorder, the first pass delivered 5.8 MB of 10, and the next pass nothing.
- **Cause:** The station must drop at LOS what it has not forwarded. The next broadcast continues after those bytes, and the ground takes a stream only in order.
- **Considered, not built:** The spacecraft hears nothing between the passes, so it sends the same bytes whether the first arrived or not. Starting again would waste the second pass at every site that works, as for [old-29](old-29.md).
  Keeping the later bytes on the ground would save airtime in the next two-way pass, and deliver nothing sooner. A code across passes would deliver, but only once a whole block has arrived, and needs a new broadcast format and storage on the ground.
  No policy on board is free: what it transmits cannot depend on where the first pass ended, so surviving the loss of a share of that pass takes the same share of the next, 42 % here, also where nothing was lost.
  What remains is to tell the spacecraft beforehand the rate of each receive-only contact's backhaul. It has no plan today, and nothing has measured that backhaul before the first such pass.
- **Workaround:** Give the site a recorder, or plan its downlink at the rate of its backhaul.
- **Test:** `TestReceiveOnlyPassContinuesAfterOneWithASlowBackhaul` is expected to fail.
