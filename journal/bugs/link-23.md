# link-23: a station that is cut off transmits in a pass that has left the plan

Status: a limit. No fix is possible while staged bytes are transmitted without a backhaul. `max_autonomy_s` now defaults to 24 hours, the longest outage that a site should work through.

**Found by** a model, by reading, and reproduced with separate processes.

**Symptom.** A pass was removed 5 s before AOS, and still delivered a staged command.

**Why.** The station receives the same messages whether or not the plan has changed, and a pass without a backhaul is promised to deliver what is staged. `max_autonomy_s` limits how long it does so. See also [old-L23](old-L23.md).

**Test.** `TestOperatorLimitsAutonomy`.

**Second reading.** A model that did not write this agrees: no message reaches the station, the outcome is stated, and the operator can shorten the bound.
