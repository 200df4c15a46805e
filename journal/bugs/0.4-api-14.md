# api-14: unread listings seemed to hold over 1 GiB again

- **Found by:** the rerun of [the earlier case](api-14.md) on release 0.4. A gateway peaked at 1,056 MiB, against the case's 1,024.
- **Cause:** No leak. The heap may grow to five times its live data, up to half of the machine, which had 125 GiB.
- **Check:** In a cgroup of the documented size, 64 KiB for each of the 20,000 streams, the peak was 664 MiB of 1,280. The unread response ended at the revocation. No code changed.
- **Test:** `TestUnreadResponsesAreLimitedAndEndAtARevocation`, as before.
