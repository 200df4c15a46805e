# outbox4-4: root of a user namespace evicted an open file without an event

- **Found by:** a model tester, in the [sent files](../sent-files.md), on a build whose one-hour delay was 4 s.
- **Symptom:** An agent in a user namespace, as in a rootless container, evicted an unmapped user's file that was open in the outbox. The later bytes were lost silently.
- **Cause:** It had all capabilities, and so started no watch. The kernel honours `CAP_LEASE` only in the initial namespace.
- **Fix:** The watch also starts in a user namespace, and if a lease on the agent's own file fails, as on a file system without leases.
- **Test:** `TestLinuxAgentInAUserNamespaceWatchesForWriters`.
