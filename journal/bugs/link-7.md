# link-7: a paused station transmits after a plan change ended its pass

Found by a model tester of the link. At SIGCONT the station transmitted its spool, even with `max_autonomy_s`.

**Cause.** It got lock before it got the new plan. Messages that had waited in its socket counted as recent contact with a gateway.

**Fix.** After its loop stalls for over 1 s, a station ignores reports of lock, and does not renew its autonomy, until its view has the revision that a gateway gave in answer to a later subscription. If none answers for 6 s, it is cut off, and follows its last plan.

**Test.** `TestP2PausedStationForwardsNothingUntilItsPlanIsConfirmed`, `TestConfirmationNeedsTheLatestPlan`.

**Cost.** A pause costs another backhaul round trip of airtime, or 6 s without a backhaul.
