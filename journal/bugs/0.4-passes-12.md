# passes-12: a slow backhaul stops a stream in all later receive-only passes

Status: open.

- **Found by:** a model tester, on release 0.4.
- **Symptom:** At 8 Mbit/s with a backhaul of 5 and no recorder, the first pass delivered 5.8 MB of 10, and the next pass nothing.
- **Cause:** The station must drop at LOS what it has not forwarded. The next broadcast continues after those bytes, and the ground takes a stream only in order.
- **Tried:** A [carousel](../unknown-delivery.md#downlink) of unconfirmed bytes. With an eighth of the airtime, five more passes added nothing. With a quarter they added 0.5 MB, and healthy passes lost 25 %.
- **Why no sender fixes it:** The spacecraft hears nothing between the passes, so each byte that it repeats is [taken from a healthy pass](../unknown-delivery.md#the-bound), with any code. The station may hand nothing over later than 2 s after LOS.
  Keeping the later bytes on the ground would save airtime in the next two-way pass, and deliver nothing sooner. The spacecraft has no plan, and nothing has measured that backhaul before the first such pass.
- **Workaround:** Give the site a recorder, or plan its downlink at the rate of its backhaul.
- **Test:** `TestReceiveOnlyPassContinuesAfterOneWithASlowBackhaul` is expected to fail.
