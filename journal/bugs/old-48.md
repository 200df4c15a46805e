# old-48: buckets' secrets are plain text on gateways' disks and in the deployment directory

Status: open. No fix is possible for a reader of either machine. Encrypting `data_dir` alone was not attempted.

**Found by** a model tester of the known bugs.

**Why.** A gateway signs requests with the secret after an unattended restart of all gateways. So the executable, run on a copy of their files, recovers the secret, however it is stored.
The deployment directory has the authority's key, with which its reader opens any backup, or certifies a gateway that is then sent the registry. Only a passphrase at each start, or a key in hardware or in an external service, changes that. Disk encryption provides those.

Encryption would protect a copy of `data_dir` alone, which also has the customers' queued bytes in plain text. That needs a key which all gateways share outside `data_dir`. The two that they share are replaced at each removal,
so each rotation and restore would have to encrypt the registry and the change log again, and a gateway of 73b1aa6 would sign with the ciphertext.
