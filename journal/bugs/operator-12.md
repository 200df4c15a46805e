# operator-12: a retired device's push failed at a payload restart

Found by a model tester of the operator's tools.

**Symptom.** After `device retire` and an agent restart, the saved push ended `failed`.

**Cause.** The gateways resume a push as its device, and authorization did not tell retirement from revocation.

**Fix.** Resumptions have a key prefix that no client can use. Their opens and writes are refused only for a compromised device.

**Test.** `TestPushOfARetiredDeviceResumes`.

**Cost.** None.
