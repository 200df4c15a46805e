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
- The witness counts only after 3 s, and the answers that have arrived still apply. So nothing changes while all gateways run.

The spacecraft keeps its counter's lineage and index there, which [reveals a counter that was restored with the disk](bugs/0.4-limit-9.md).

## Options

| Option | Why not |
|---|---|
| One position of the segment log for all groups | Recovery ends for each group separately |
| A mapped file | A full `/dev/shm` would give SIGBUS, unless the slots of 1,024 groups were allocated at once |
| A file beside `generation_file` | A restore of the machine's files would roll it back with the disk |
| `/run` | Only root can write there, so it would need a changed service unit, and be off elsewhere |
| The counter's whole value | A spacecraft that falls back to 0.4 does not update the witness, and its next update would look like a rollback |

## A stale witness

The first version took a matching disk and witness as proof. But both stay behind when a gateway moves to another machine or data directory, and [its return to them lost commits](bugs/0.4-disks-1.md).
Only a peer can know of the process in between. That process had no valid witness, so it needed answers from enough peers to meet every majority.
So a witness has an ID, and each peer keeps, in its own witness, the ID that the gateway last began. A gateway that hears another ID discards its witness.

That [still lost commits](bugs/0.4-witness-1.md), because a peer may not know of the process in between. So the witness now counts only where the peer must know:

- A peer that knows no ID confirms none, and the gateway discards its witness. A peer learns an ID only from the process that began it, or from one whose replicas have all recovered.
- A gateway that discards its witness also discards the IDs of its peers, which are as old.
- The peer's log has no change of members that the gateway's lacks. While it was a learner, or no member, a recovery did not need its answer.
- The group has three voters, so each recovery without a witness has reached both others. With five, the argument would also depend on which of the peers' own witnesses are stale.
- The peer has finished its own recovery, or one of the two witnesses has its [lease](#the-lease). Otherwise two gateways that return to their former machines at once would confirm each other.

One case remains, by reading. If an override has replaced two machines that later both return without a restart, they continue the former log, as two paused processes do.

| Option | Why not |
|---|---|
| Name the file by the node instead of the directory | It misses another machine, another user and release 0.4 |
| Let the witness expire after a minute | A threshold, which also blocks a slow restart |
| Erase it at an orderly stop | It misses a move after a crash, and blocks a restart for an upgrade |
| Rely on it only if no answer has a later commit | The peer may have lagged ever since it answered |
| Never learn an ID that a process has inherited | Safe, but after a reboot a peer would confirm no witness until each other gateway had restarted |

## The lease

Requiring a recovered peer made two processes that restart at once wait for a silent third gateway A. Compare two histories. In the first, B and C restart while A is cut off.
In the second, they run on other machines, commit with A, and return. Their disks, witnesses and messages are the same, so only the time without a process differs. Any rule that continues in the first must make the second take longer.

So a witness has a lease, which its process renews four times a second, and which expires after 10 s without one. It uses the boot clock, which all processes of a machine share. An expired lease begins again only when all replicas have recovered.
Two restarted processes confirm each other if each witness names the other, and one has its lease. In return, a replica counts the answer of a recovering peer only when both processes have run for 11 s.

**Why that is safe.** Each gateway has one process at a time. Take the first process that finishes a recovery with another witness than the pair's, say B'. It had an answer from C.
If that came from the pair's witness, that witness names B', and the pair is broken. Otherwise it came from a C' that was still recovering, since B' is the first. Then both had run for 11 s, and both leases have expired.
The third voter knows both new witnesses, so it lets neither lease begin again. A replica skips the wait if its own witness is the latest, since it has then not moved, or if the group has no commit yet.

The proof first failed at "the third voter knows both", and showed a loss that needed no lease and only one old disk. C' answers B', but never reaches A. C returns to its former witness, which A confirms, and then confirms B's stale one.
So an answer now lists the witnesses that its sender knows, and B' waits while A knows another one of C. A peer without a replica of the group is exempt, because it never contacts A, and the wait would have no end.

| Option | Why not |
|---|---|
| A lease of 50 s, to cover every stop before a demotion | Each power loss of two machines would cost 55 s. The service unit restarts a process after 1 s |
| Skip the wait if the machine's ID is the same | A cloned machine has the same ID |
| A lease only while the third is silent | It misses three processes that die at once |
| Count only the asker's own 11 s | Both witnesses would need their lease. The wait after a staggered power-on would be a few seconds shorter |

It costs 11 s after two or three gateways of a group reboot at once. A process of release 0.4 and an override do not wait, so a return to two former machines within 10 s of either is not detected.

`TestRandomMovesLoseNoAcknowledgedProposal` moves gateways between machines, and back to their old disks, under partitions. It passed 1,000 seeds. Without the wait it fails 7 of 100, and without the expiry 3.
It missed the removal of either half of the wait, and of the third voter's list, so those have tests of their own. So has the check that each witness names the other. Without it, a replica finishes from an old disk in the moment before the denied peer discards its witness.

## Removal

Each node left its file until the next reboot: over 2,000 after an hour of tests. The file now has its data directory's path, and a node that starts removes those whose directory is gone, unless a process has them locked.
If a spacecraft's directory is absent for a restore just then, its witness is lost, as in a reboot.

## Results

`TestRandomFaultsWithWitnessesLoseNoAcknowledgedProposal` passed 600 seeds. Without the comparison of the last entry it fails 4 of 12.
It did not notice a slot that was written before the log had caught up, so `TestRestartedProcessWaitsUnlessItsWitnessConfirmsItsDisk` has that case.

## What no rule can fix

The promise is that one old or empty disk loses nothing. With three voters A, B and C, and nothing but their disks, memories and messages, two waits follow from it, besides that after an expired [lease](#the-lease). Each is a pair of histories that the running gateways cannot tell apart.

**A reboot of B while A is silent (`limit-1`).** In the first history B's disk is current. In the second, a copy of B's disk is taken, C is cut off while A and B commit, A fails, and B boots from the copy.
B has the same disk in both, and no memory. C has heard nothing from B during the reboot, which looks like the cut. So continuing in the first history loses a commit in the second.
Four ways to separate them were examined:

| Option | Why not |
|---|---|
| C compares B's disk with the last acknowledgement that it had from B | The copy can be from exactly that moment |
| B tells C that it no longer hears A | A can return afterwards |
| B promises C to form no quorum with A | That is the demotion. An early one stops the group if A returns while C is lost, which is the second wait |
| A counter on another device, or at a station | It works, as on a spacecraft. But it needs hardware that a restore of the machine leaves alone, and a second fsync before each acknowledgement; the remote one cost 81 ms. Not built |

**The loss of B before the demoted A is promoted (`old-6`).** The demotion says that A and C are no quorum. Only that lets B confirm C's disk alone, as after a reboot of C beside the dead A.
If A and C could continue without B, then B could not tell that reboot from this history: B is cut off, A and C commit, A fails again, and C boots from a copy.
A tie-breaking vote by A does not help, because B cannot ask A. Letting only C continue with A fixes the loss of B, and brings back the wait for a reboot of C, without the limit of 50 s.

So with a silent A, "A and C are a quorum" and "B can confirm C's disk" exclude each other. The demotion only chooses the moment at which the first gives way to the second.

### With clocks and stations

The [lease](#the-lease) shows that time is information too, so the argument must cover it, and the stations. In the second history above, C is cut off at time 0, A and B commit at time t, and B boots from the copy.
A rule separates it from a true reboot in only two ways: someone else learns of that commit before it is acknowledged, or t is longer than the reboot. Both put a condition on each commit that C lacks, which is each commit during the most common fault.

| Option | What it costs when only C fails |
|---|---|
| A and B record at the stations that C is behind, and until then each commit waits for all three | Every commit takes as long as the slowest gateway. If the stations are unreachable, the failure of one gateway stops the cluster |
| The same, but they go on after T without the stations | The cluster then stops for T, which must exceed a reboot, so minutes |
| B commits without C only T after it last heard C, unless C has agreed | The same stop, at each loss of a gateway |
| The stations record commits without delaying them, as for a [single gateway](sole-voters.md) | Nothing, but the copy can be from the last record, so it loses the commits since |

The first three break the promise that one failed gateway costs only seconds, and the last that one old disk loses nothing. A promise of B that begins only once A is silent avoids the stop for a single fault.
But it is a demotion that expires after T: it misses a reboot at the moment of A's failure, and stops the cluster for T whenever A returns and C is cut off, which today costs an election.

An expiring demotion would also bound `old-6` by T, because C has every commit of the pair. But B could then confirm C's disk only within T of hearing it. So with A dead, a stop of C's machine for longer than T would need an override,
at any time until A is replaced. That is a far wider window than the round trips between A's return and its promotion. With a station as the arbiter, each such reboot would instead depend on the stations.

What remains is a counter on B's own machine that a restore leaves alone. It needs hardware that a gateway does not have.

### A second reading

A model tester who wrote none of this agrees with the arguments for a reboot and for `old-6`. For the wait after an expired lease, the argument holds only without the stations:

- The stations could record witness IDs instead of commits. A recovery with a new witness beside another recovering voter would wait until a quorum of stations has its ID, and two witnesses without a lease would count if a quorum still names both.
  That is safe, and puts no condition on a commit. But it has no safe fallback, so each power loss of two gateways would need the stations. That is a more common fault than the one that it fixes, so it was not built.
- The lease assumes that the boot clock runs. It can stand still in a suspended virtual machine, so two former machines that were suspended within 10 s of their processes' end count as two paused processes.
