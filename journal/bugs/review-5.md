# Installing a setting locked a gateway out with `certificate_expired`

Found by a model tester who reviewed the code.

- **Symptom.** A directory that was installed over a certificate lifetime after a key rotation made a healthy gateway expire.
- **Cause.** Each write of a directory made a new TLS key, whose lease nobody renewed, and the node's valid lease belonged to the old key.
- **Fix.** A rewritten directory keeps its key. A lease holds for any identity certificate of that key, and a node uses the later of its two.
- **Tests.** `TestNodeUsesTheLaterLeaseOfARewrittenDirectory`, `TestUpdatedStationKeepsItsKeyAndNamesOnlyRegisteredGateways`.
- **Cost.** A new key needs the deletion of `key.pem`. A directory that an earlier release rewrote must be installed once.
