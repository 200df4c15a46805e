# old-48: buckets' secrets are plain text on gateways' disks and in the deployment directory

Status: fixed for a copy of `data_dir`, of a bootstrap file or of the change log.

- **Found by:** a model tester of the known bugs.
- **Invariant:** only a holder of a gateway's configuration, or of the deployment's keys, can sign with a bucket's secret.
- **Fix:** the gateway that takes the request seals the secret with `bucket_key`, bound to the endpoint, the URL and the key's ID. The registry has only that text, so no log, snapshot or export needed a change.
- **Wrong guess:** the first analysis gave up because the two shared keys are replaced at each removal of a gateway, so that each rotation would have to encrypt the log again.
  A third key that is never rotated avoids that. It is derived from `link_authority_key`, which is on no node, so an existing deployment directory needs no new secret.
- **Test:** `TestDataDirectoriesHaveNoBucketSecret`, `TestBucketSecretOpensOnlyWithItsKeyAndStore`.
- **What remains:** a gateway signs after an unattended restart, so a copy of its whole machine has the secret, as does the deployment directory with its keys. Only hardware or an external key service changes that.
  A removed gateway keeps `bucket_key`, which opens later secrets only together with a later copy of `data_dir`. A gateway with the configuration of release 0.3 must keep working, so it stores plain text, with a warning, until `install-keys`.
