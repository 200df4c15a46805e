# core2-1: bytes that are unconfirmed at their deadline stop all later bytes

Status: open for receive-only passes and for dependents.

- **Found by:** a model tester, on release 0.4.
- **Symptom:** In an idle uplink-only pass with a lifetime of 8 s, 9 of 22 lines arrived. The rest expired.
- **Cause:** A conditional cut transmits no later byte until the peer has answered, and a one-way pass brings no answer.
- **Fix for the uplink:** The receiver ignores a conditional cut whose bytes it has delivered, and obeys any other, so later bytes can follow that report. The link revokes the stream at each expiry, and continues after the expired bytes.
  A release that the cut has stopped is followed by a new command, `ExtendRelease`. A flag in the release failed: its fields have no length, and an entry's next command follows them.
- **Fix for two-way passes:** Behind an uplink of 9,600 bit/s, the answer waited up to 20 s for the next progress report. A conditional cut now makes that report due.
- **Test:** `TestUplinkOnlyPassCarriesAConnectionForLongerThanItsLifetime` and `TestConditionalCutMakesOnlyUnsentProgressDue`. `TestDependentFollowsACommandThatIsUnconfirmedAtItsDeadline` is expected to fail.
- **Cost:** A new logged command, once no gateway runs 0.4. Admission and estimates do not count those later bytes, which are wasted and in doubt if the earlier ones were lost.
- **Not built:** The same command on board would make the log unreadable for a previous slot of 0.4. Releasing the dependents changes how an expiry is applied, so it needs a new field too.
