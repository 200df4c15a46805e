# B6: a slow disk pauses all customers, not only the busiest

- **Found by:** a developer. It is partly fixed.
- **Cause 1, fixed:** The first checkpoint wrote the 16 MiB of the reserve without a sync, and the log's next sync waited behind all of them. A checkpoint did the same.
  Both are now synced after each 512 KiB. On disks of 1.5 MB/s under 2,400 small writes a second, a light customer's longest stall fell from 7.4 s, with `slow_commit`, to 1.8 s (one run each).
- **Test:** `TestLargeAtomicFileIsSyncedAsItGrows`.
- **Cost:** Two more syncs for each MiB of a checkpoint.
- **Cause 2, open:** Admission sheds load only for lack of CPU time. If small writes and opens exceed the disk, its writes grow until it counts as stalled. With ten times that load offered, the light customer stalled for 28 s.
- **Failed attempts:** A log write of over 0.4 s was made to count as saturation. Alone, that left a stall of 14 s. With the syncs above it left 13 s, and the light customer was still paused with `slow_commit`.
  Checkpoints, merges and the history share that disk and are not admitted, and at that rate the smallest window is about a second of it. The signal also cannot tell a slow sync from a lack of throughput, and would refuse with an untrue reason. It was not committed.
  A second attempt, in the limiter's model, let a commit delay of 1 s count as saturation. The light customer was then saved in time. But a disk with ample throughput and commits of 0.6 or 6 s
  then had 77 % and 82 % of another customer's 10,000 writes a second refused as `overloaded`, where none is now. The limiter sees the same delay in both cases. It was not committed.
- **Expected failure:** `TestHeavyCustomerOfASlowDiskDoesNotPauseALightOne`.
