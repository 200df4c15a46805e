# core2-1: bytes that are unconfirmed at their deadline stop all later bytes

Status: open for receive-only passes while the installed executable is of 0.4.

- **Found by:** a model tester, on release 0.4.
- **Symptom:** In an idle uplink-only pass with a lifetime of 8 s, 9 of 22 lines arrived. The rest expired.
- **Cause:** A conditional cut transmits no later byte until the peer has answered, and a one-way pass brings no answer.
- **Fix for the uplink:** The receiver ignores a conditional cut whose bytes it has delivered, and obeys any other, so later bytes can follow that report. The link revokes the stream at each expiry, and continues after the expired bytes.
  A release that the cut has stopped is followed by a new command, `ExtendRelease`. A flag in the release failed: its fields have no length, and an entry's next command follows them.
- **Fix for two-way passes:** Behind an uplink of 9,600 bit/s, the answer waited up to 20 s for the next progress report. A conditional cut now makes that report due.
- **Fix for receive-only passes:** The spacecraft logs `ExtendRelease` too, if its installed executable can read it.
- **Fix for dependents:** A dependent's `Open` marks its dependency, whose conditional cut then holds no dependent back. The spacecraft connects one only after that delivery, as before.
- **Test:** `TestUplinkOnlyPassCarriesAConnectionForLongerThanItsLifetime` and `TestConditionalCutMakesOnlyUnsentProgressDue`. Also `TestReceiveOnlyPassCarriesAConnectionForLongerThanItsLifetime` and `TestDependentFollowsACommandThatIsUnconfirmedAtItsDeadline`. `TestSupervisorOfRelease04KeepsBytesBehindAConditionalCut` is expected to fail.
- **Cost:** A new logged command, once no gateway runs 0.4. Admission and estimates do not count those later bytes, which are wasted and in doubt if the earlier ones were lost.
- **Cost on board:** 0.4 cannot read that command, which at first [prevented a fallback](0.4-files3-1.md).
  A value of an existing field that 0.4 never wrote would have stayed readable, but 0.4 would replay it with too low a send limit, and report delivered bytes as expired.
- **Why no command fixes the rest:** A byte may leave only after a record that the fallback reads has raised the send limit. In 0.4's rules only a release does that, which the cut stops, and an override, which fails the stream.
  A checkpoint could carry the limit without a command. That was not built: the live state would differ from the replay of its log, only for an earlier release's supervisor.
