# One full disk filled the other two

Found by a model tester of storage.

- **Symptom.** After 620 MiB were delivered, an empty queue refused with `disk_full`.
- **Cause.** The leader kept its log, with the freed payloads, for any member that answered heartbeats.
- **Fix.** Nothing is kept for a member that cannot write, and no node keeps more freed bytes than it has free space. The script now delivers all 1,200 MiB.
- **Tests.** `TestFullFollowerNeitherStopsAdmissionNorFillsOtherDisks`.
- **Cost.** Such a member needs a snapshot afterwards.
