# core2-1: bytes that are unconfirmed at their deadline stop all later bytes

Status: open for one-way passes, and fixed for two-way passes.

- **Found by:** a model tester, on release 0.4.
- **Symptom:** In an idle uplink-only pass with a lifetime of 8 s, 9 of 22 lines arrived. The rest expired.
- **Cause:** A conditional cut transmits no later byte until the peer has answered, and a one-way pass brings no answer.
- **Considered, not built:** The receiver already ignores a conditional cut whose bytes it has delivered, so later bytes could follow that report. A release would need a new flag to raise the limit of such a stream,
  on board too, where the previous slot must still read the log. The link would have to revoke only the expired bytes, and continue at their end.
- **Fix for two-way passes:** Behind an uplink of 9,600 bit/s, the answer waited up to 20 s for the next progress report. A conditional cut now makes that report due. `TestConditionalCutMakesOnlyUnsentProgressDue` shows it.
- **Test:** `TestUplinkOnlyPassCarriesAConnectionForLongerThanItsLifetime` is expected to fail.
