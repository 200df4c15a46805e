# limit-10: without `CAP_LEASE`, a file can be unlinked while it is open

Found by a model reviewer of the documented limits.

**Symptom.** By reading: a writer of another user pauses for over an hour, and 4 GiB of later files evict its file from `.passvpn/sent`. Its later bytes are lost.

**Cause.** Linux tells an unprivileged process nothing about the descriptors of another user, and the manual gave no service unit.

**Fix.** The agent [never unlinks a file that may have a writer](../sent-files.md#writers). It deletes one after a reboot, or once it can take a lease. Root without `CAP_LEASE`, as in a container, takes the lease as the file's owner.

**Cost.** With any other agent that lacks `CAP_LEASE`, another user's files stay on the disk until a reboot, and can fill it.

**Test.** `TestLinuxEvictionSparesAFileWithAnUndetectedWriter`, `TestLinuxSentFileIsRemovedOnceItCanHaveNoWriter`, `TestLinuxRootWithoutCapLeaseDetectsAnotherUsersWriter`.
