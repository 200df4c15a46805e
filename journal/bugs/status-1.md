# status-1: `status` did not show a spacecraft's full disk

**Found by** a model tester of overload.

**Symptom.** A command waited through a pass, and `status` named no problem. Delivery resumed once the disk had space.

**Cause.** The link carried no report on the spacecraft's disk.

**Fix.** The spacecraft's periodic probe, which needs no commit, has two more flags. They say whether a lack of disk space pauses any customer's received streams, or blocks the write of `counter_file`.
Every gateway's `status` then shows `spacecraft_disk_full`. Release 73b1aa6 ignores the flags, and sets neither.

**Test.** `TestStatusNamesTheSpacecraftWithAFullDisk`, `TestGroundKnowsTheLastStateOfTheSpacecraftsDisk`.
On the real executables the problem appeared and cleared for a full data disk, also across restarts of all gateways, and for a full counter disk. With either end at 73b1aa6, it did not appear, and delivery resumed.

**Cost.** No byte on the link. The report lags by a probe's interval, 10 s on a fast link. It is not stored, so a new shard leader lacks it until its first two-way pass.
