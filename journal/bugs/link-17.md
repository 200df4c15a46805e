# link-17: on a slow backhaul, a station transmits 2.3 s after a plan change ended its pass

Status: fixed.

Found by a model tester of the link. The round trip was 1.48 s.

**Cause.** A change took three one-way delays: notice, fetch and update.

**Fix.** Each gateway to which a station subscribes pushes differences of up to 32 KiB with the notice. The station applies whichever fits its revision.

**Test.** `TestPlanChangeReachesStationInOneDelay`.

**Cost.** A station gets each small difference from several gateways. A larger one is still fetched.

## A change above 32 KiB

**Symptom.** With 3,000 added contacts, the station kept lock and received the downlink for 2.24 s.

**Fix.** In place of a difference that is too large, and beside one whose base the station has not confirmed, a gateway sends a summary of the station's contacts in the next 15 minutes.
Until it has that revision, the station tracks no contact at a time that the summary lacks. A summary can only stop a pass. Pushing the whole difference was rejected, because its delay would still grow with its size.

**Test.** `TestLargePlanChangeWithdrawsContactInOneDelay`, `TestP2WithdrawnContactEndsBeforeThePlanArrives`. On the executables, the station releases the pass after 0.91 s. One of 73b1aa6 ignores the summary: 2.23 s.

**Cost.** An additive field. A pass that a large change added still waited for the fetch: a lock after 2.22 s, against 0.74 s with a small change.

**Added passes.** The summary now has whole contacts, with up to four rates each, and the station lists its contacts through it. That replaced the separate test for a withdrawn contact.
The lock came after 0.90 s, in one run on a busy machine. `TestLargePlanChangeAddsContactInOneDelay` covers it.

## The set-up that delivered nothing

The script twice delivered under 2 MB in 90 s. That was reproduced in 1 of 67 runs, and was a fault of the script.
It gave the station a second, delayed interface on the same bridge. An ARP request on that interface with the first one's address redirected the *radio's* packets through the delay.
Every status of the modem was then 0.74 s old, beyond its lease of 250 ms, so the station correctly kept its gate closed.

In the failed run, the station saw the lock 0.74 s after the radio. With such a request sent on purpose, 1 of 2 runs delivered nothing, and the radio's neighbour entry had the delayed interface's address.
With `arp_announce` set to 2, both runs passed. No logs of the two original failures exist, so their cause is inferred.
