# old-48: buckets' secrets are plain text on gateways' disks and in the deployment directory

Status: open. Not attempted.

**Found by** a model tester of the known bugs.

**Why.** A gateway signs requests with the secret after an unattended restart, so its machine's files must suffice to recover it. The deployment directory holds the key that opens backups. Encryption would therefore not stop a reader of either place.

It would protect a copy of `data_dir` alone. That needs a key which all gateways share outside `data_dir`. The two that they share are replaced at each removal, so each rotation and restore would have to encrypt the registry and the change log again.
