# stress-16: stalled downloads took 120 kB each again

- **Found by:** the rerun of [the earlier case](stress-16.md) on release 0.4. With 8,000 such downloads a gateway peaked at 973 to 1,015 MiB, against the case's 512. In a cgroup of 512 MiB it took 373 MiB, so nothing leaked.
- **Cause:** The heap always grew to five times its live data, also on a gateway that made too little garbage to gain from that.
- **Fix:** The collector's percentage follows the allocation rate: 100 up to 25 MiB/s, and 400 from 100 MiB/s, or while the garbage is below 128 MiB. A gateway with four fleets allocates over 200 MB/s, so it keeps 400. The case's peak is 464 MiB.
- **Test:** `TestHeapGrowsFivefoldOnlyAtAHighAllocationRate`.
- **Cost:** More collections at light load. At 10,000 writes a second, no rise showed beside the noise of a busy host, and the peak RSS fell from 538 and 603 MiB to 332 (three runs in all).
