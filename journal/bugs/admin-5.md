# admin-5: a second node of one role replaced the first one's unit

**Found by** a model tester of the operator's tools. Of two stations on a machine, only one ran.

**Cause.** The unit was named after the role.

**Fix.** It is named after the role and the node. An existing node keeps its name, so that it is not started twice.

**Test.** `TestExistingUnitKeepsItsName`.

**Cost.** Scripts need `'passvpn-gateway*'` for new nodes.
