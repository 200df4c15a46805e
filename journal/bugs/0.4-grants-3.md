# A series of other changes starved each change that reads the registry first

- **Found by:** a model tester, by reading, as the remainder of [grants-1](0.4-grants-1.md).
- **Symptom:** With gateways 40 ms apart and a script that added accounts, `customer quota` had not finished after 15 s. `grant add` and `oidc remove` take the same path.
- **Cause:** Such a change has the expected version of the whole registry, and was repeated for as long as another change came first.
- **Fix:** For the repeat, the leader holds the other changes from the read until the change arrives, or for 2 s. The same commands then took 0.5 to 0.8 s.
  An expected value for each record was rejected: `oidc remove` also reads the sessions that a concurrent sign-in would add, and it would need a new logged field.
- **Test:** `TestReservationHoldsOtherChangesUntilItsOwnOrItsTimeout`.
- **Cost:** Another change can wait for one such repeat, about three round trips. A leader of 0.4 ignores the request.
