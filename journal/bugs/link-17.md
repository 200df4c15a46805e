# link-17: on a slow backhaul, a station transmits 2.3 s after a plan change ended its pass

Status: open for a change above 32 KiB. In the expected failure `link-17`, the station kept lock and received the downlink for 2.23 s. Its uplink ended after 0.8 s.

Found by a model tester of the link. The round trip was 1.48 s.

**Cause.** A change took three one-way delays: notice, fetch and update.

**Fix.** Each gateway to which a station subscribes pushes differences of up to 32 KiB with the notice. The station applies whichever fits its revision.

**Test.** `TestPlanChangeReachesStationInOneDelay`.

**Cost.** A station gets each small difference from several gateways. A larger one is still fetched.

In 1 of about 70 runs of its script, the set-up failed because the pass delivered under 2 MB in 90 s. No log was kept, and the cause is unknown.

It failed once more, in CI on a busy machine, with 0 bytes in 90 s.
