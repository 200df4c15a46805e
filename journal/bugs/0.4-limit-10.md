# limit-10: without `CAP_LEASE`, a file can be unlinked while it is open

Found by a model reviewer of the documented limits.

**Symptom.** By reading: a writer of another user pauses for over an hour, and 4 GiB of later files evict its file from `.passvpn/sent`. Its later bytes are lost.

**Cause.** Linux tells an unprivileged process nothing about the descriptors of another user, and the manual gave no service unit.

**Fix.** The manual now has a unit with `CAP_LEASE`, under which the case cannot arise. For an agent without it, the bug is open. These were considered, and none was built: never evicting fills the payload's disk, which stops all imagery; inotify misses files that were opened before the agent started; and `IN_DELETE_SELF` tells only after the unlink, when the content can no longer be opened.

**Test.** `TestLinuxEvictionSparesAFileWithAnUndetectedWriter` is expected to fail. `TestLinuxUndetectedWriterLosesNoByte` covers the time before the eviction.
