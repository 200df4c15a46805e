# admin-9: a killed add-spacecraft could not be repeated

**Found by** a model tester of the operator's tools. The repeat said to choose another name.

**Cause.** The directory was checked before the registry.

**Fix.** `add-spacecraft` and `add-station` accept a node that is registered with the same values.

**Test.** `TestKeysOfARemovedGatewayStopWorking` repeats `add-station`.

**Cost.** None.
