# overload-1: silence across a kill of a saturated gateway (open)

**Found** by a model developer, in one of six runs of `generate overload` with three gateways of one core. 1,724 writers had neither an ACK nor a zero window for over 8.5 s. The first two were silent for 8.6 and 9.1 s from the kill. Three runs of 0.4 had none.

**Cause.** Not known. The same seed kept the promise in a later run, and the failing run's history was not kept.

**Attempts.** Two variants of the limiter waited longer; see the [measurements](../final-measurements.md#overload). There is no fix and no test.
