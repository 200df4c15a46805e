# witness-3: a stream with `--after` misses an uplink-only or staged pass

Status: fixed later, by [order on board](../connection-order.md#order-on-board). The rest of this page describes the state before.

Found by a model tester of recorded histories.

**Symptom.** The dependency arrived at AOS. The dependent was estimated for that AOS, stayed on the ground, and expired.

**Cause.** The ground releases a dependent when it has the report of the delivery, which such a pass cannot carry.

**Test.** `TestEstimateAndAdmissionFollowTheDependency`. On real processes, the command before an uplink-only pass is now refused; the one before a cut backhaul still expires. `dependent_misses_pass.py` shows the remainder.

**Not tried.** The spacecraft would have to evaluate the dependency. That needs a negotiated report field, and outcomes that it keeps across restarts for streams that it has deleted.

**Cost.** That of [witness-4](witness-4.md).
