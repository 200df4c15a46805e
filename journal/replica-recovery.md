# Replica recovery

## Problem

Raft assumes that a disk keeps what was synced. Ours may return empty, old or damaged, and must heal without an operator.
The rule (hear a majority that excludes yourself, then vote only for logs as current as theirs) is short. Its interactions with
membership changes were where the bugs were.

## How they were found

`TestRandomFaultsLoseNoAcknowledgedProposal` runs 3 or 5 nodes in virtual time with crashes, pauses, partitions, loss, moves
and one damaged disk at a time. It checks every Apply against one history and reads every payload back. The first version passed the demo,
but of 400 seeds one lost committed entries, two never recovered, and about a fifth failed a payload read. Scripted scenarios found the rest.

| Symptom | Cause | Fix |
|---|---|---|
| A leader lacked 3 committed commands (seed 266) | A wiped voter knew only the new placement, heard its two empty replicas, and voted | Wait for a peer with a log; check the committed, logged and placed configurations |
| No leader after a move and a restart (118, 326) | The commit index was not stored, so membership reverted to deleted replicas | Store it with entries and after each membership change |
| The first read of a damaged payload failed | The repair did not complete the read, and was never repeated | Readers wait for the repair |
| Damage that had been repaired came back | The new location was durable only at the next checkpoint | Log the repair |
| An override elected nobody | The candidate's pre-vote was dropped, so it never learned the new term | Reject it with the term |
| After an override, the group removed a needed voter | The leader had proposed that removal while the third voter was already dead | Remove only after hearing a quorum since the request |

Two more came from reading the code: a replica could wait forever for uncommitted entries that their only holder had lost, and
a leader could stall on the damaged only copy of an uncommitted payload.

A wrong guess: the payload failures looked like the test reading replicas that had moved away. Excluding those changed nothing.
Requiring that the other voters were heard "recently" was also not enough: one that fails together with the wiped node was.

One of 17,900 later simulator seeds (430400437) never elected a leader. All gateways lost power during a rebuild, when only the learner had synced the last seven entries.
Both voters then required a log as current as the learner's, which cannot be elected. A learner's log now counts only if the voters lack a committed entry.
Ignoring every replica without a vote would be unsafe: a removed third voter can be the only holder of entries that it committed with a replica that has since lost its disk.
So a removed voter is ignored only if at least three voters remain and all have answered. With two, the group waits, even if those entries were never committed.

## Options

**Same Raft ID, removed and added again (chosen), or a new ID.** The library panics when a heartbeat commits beyond a follower's log.
Removal resets the leader's progress, and the vote limits cover forgotten votes, so IDs can derive from names. A second, independent implementation used random new IDs,
a join protocol and a checkpoint for each group. It passed 200 seeds of the same test. It was never run in a gateway or benchmarked,
and was not adopted, because it was larger and the first was already integrated.

**Repair one payload (chosen), or rebuild the replica.** A rebuild leaves two voters, so damage on two disks would block the
group although every payload still has an intact copy.

**Erase the log on damaged metadata (chosen), or keep its valid prefix.** Erasing is simpler, but makes a single gateway lose everything.
It now applies only where peers have the data: see [the library review](library-review.md).

## Failover

Virtual time from the fault to a serving leader, 100 seeds each:

| Fault | One-way delay | Median | Maximum |
|---|---|---|---|
| Crash | 0.2 ms | 80 ms | 465 ms |
| Pause or partition | 0.2 ms | 465 ms | 500 ms |
| Any | 40 ms | 755 ms | 780 ms |
| Any | 80 ms | 1,030 ms | 1,755 ms |

The in-memory network reports a closed connection before messages in flight arrive, and those renew the leader's lease. That is why a crash is no faster there at long delays.
