# stress-16: stalled downloads seemed to take 120 kB each again

- **Found by:** the rerun of [the earlier case](stress-16.md) on release 0.4. With 8,000 such downloads a gateway peaked at 973 MiB, against the case's 512.
- **Cause:** No leak. The heap may grow to five times its live data, up to half of the machine, which had 125 GiB.
- **Check:** In a cgroup of 512 MiB, which is the documented 64 KiB for each stream, the peak was 373 MiB. No code changed.
- **Test:** `TestStalledReaderHoldsNoBytesBeyondTheBudget`, as before.
