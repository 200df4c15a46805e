# Empty gateways started a cluster without accounts

**Found by** a model tester of the operator's tools.

**Symptom.** After `write-config` or a key rotation, reinstalled gateways were healthy, and called the operator's token revoked.

**Cause.** Their bootstrap file named only peers, and was proposed as a seed.

**Fix.** A bootstrap file without an account counts as a used seed. That also covers the files that 73b1aa6 wrote.

**Test.** `TestBootstrapFileWithOnlyPeersStartsNoCluster`.

**Cost.** None.
