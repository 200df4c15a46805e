# A witness in the machine's memory

## The problem

A restarted replica waits for both other voters, because its disk may be old. So [a process crash beside a silent gateway](bugs/0.4-limit-1.md) stopped the cluster, although two disks were intact.
A [remote witness](voter-demotion.md#demotion-or-witnesses) had solved that, at 81 ms for each commit.

## The decision

A file in `/dev/shm`, named by the kernel's boot ID and the data directory, has for each group the process that wrote the log, its term and its last entry. It is written after the fsync, and before any vote or acknowledgement.
A process whose log has that entry has forgotten nothing. It is like one that was paused, which Raft tolerates, so the answers of a majority suffice.

Four details keep that true:

- The slot is empty while the replica obeys a limit that only its process knows: until it has the log that recovery requires, and until an override has committed. Otherwise a second restart would make an old disk trusted.
- The new process casts no vote in the term on its disk, since an earlier one may have forgotten a vote in it.
- The check follows the cutting of damaged entries.
- The witness counts only after 3 s, and the answers that have arrived still apply. So nothing changes while all gateways run, even if the witness is stale, as on a machine to which a gateway returns with its former disk.

The spacecraft keeps its counter's lineage and index there, which [reveals a counter that was restored with the disk](bugs/0.4-limit-9.md).

## Options

| Option | Why not |
|---|---|
| One position of the segment log for all groups | Recovery ends for each group separately |
| A mapped file | A full `/dev/shm` would give SIGBUS, unless the slots of 1,024 groups were allocated at once |
| A file beside `generation_file` | A restore of the machine's files would roll it back with the disk |
| `/run` | Only root can write there, so it would need a changed service unit, and be off elsewhere |
| The counter's whole value | A spacecraft that falls back to 0.4 does not update the witness, and its next update would look like a rollback |

## Results

`TestRandomFaultsWithWitnessesLoseNoAcknowledgedProposal` passed 600 seeds. Without the comparison of the last entry it fails 4 of 12.
It did not notice a slot that was written before the log had caught up, so `TestRestartedProcessWaitsUnlessItsWitnessConfirmsItsDisk` has that case.

A reboot still waits for both others. Only a counter on a second device could confirm the disk then.
