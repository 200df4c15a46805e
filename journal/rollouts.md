# Rollouts: one record decides, and the payload rolls back

## Problem

A canary that reported `UNHEALTHY` ended `installed`, and nothing held back the other targets. With gaps of 150 minutes, a staged update needed a script online for a day, and a bad version stayed until the next pass.

Two concurrent requests with one `job_id` and different targets could also both be stored. Each checked every shard and then wrote its own, so no write of one conflicted with a write of the other.

**Invariant.** All changes of a job are ordered by one record, whose shard depends only on the customer. A target starts only after that record has started its stage.

## Decisions

Only the chosen option of each row was built. [Jobs](../docs/internals/jobs.md) describes the result.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the record? | In the shard of the customer's blob store, which a push needs anyway. It replaces the intents of [jobs](jobs.md), and a retry now also covers all targets or none | The first target's shard, as intents had: that is the bug. The control group: every node would get each job's changes |
| How does a stage start? | The record's leader writes each waiting transfer | Each transfer polls the record, so an idle rollout's reads grow with its targets |
| How does the leader learn outcomes? | It reads all transfers, less often for a larger job | A counter that each transfer raises: thousands of writers conflict on one record, and an override of either shard makes it wrong |
| Are later targets stored at once? | Yes, as `waiting`. Listings, search, versions and backups need no second source | Only in the job record |
| What does a halt stop? | Waiting and queued targets, also of the running stage, whose passes may be hours apart | Also active ones: a cut stream ends in doubt, and each has its own check |
| What does a pause stop? | Later stages | Also queued targets, which then lose their admission |
| How does a halted rollout continue? | `job retry`, from the first stage that failed | `job resume`: someone who had paused a rollout that then halted would release the bad version |
| When does a later stage's lifetime start? | With the job, so one deadline bounds its commands | With the stage: a forgotten pause would keep a command valid for ever |
| `--then` and `--check` | The check first. The command is sent at most once, so it cannot be undone or repeated for the old version | The command first |
| How is the old version kept? | Hard links to the names that the push changes | A copy, which needs space. Swapping the whole directory, which would also revert the payload's own files. The delta base, which may be evicted, and lacks files that no job sent |

## Measurements

`go test ./internal/job -bench Rollout` has shards in memory, on 8 cores. Three stages took 0.40 and 0.41 s for 300 targets, and 3.0 and 3.1 s for 3,000. Both need 18 reads and 4 writes for each target.

Commands on a local cluster on 8 cores, with one of its three gateways killed, and targets that had no contact. Three runs, in seconds:

| Command | 300 targets | 3,000 targets |
|---|---|---|
| `push --stages 1,10%,100%` | 0.57, 0.37, 0.30 | 1.10, 1.13, 1.00 |
| `job pause` | 0.19, 0.13, 0.12 | 0.30, 0.40, 0.45 |
| `job halt` | 0.25, 0.18, 0.20 | 0.73, 0.68, 0.67 |
| `job retry` | 0.39, 0.30, 0.33 | 1.77, 1.57, 1.97 |

One rollout with a check reached 300 spacecraft processes in 20 s, through that kill. Each had a pass of 8 s every 30 s.

## Wrong guesses

Each was found by reading or reasoning, before a test could show it.

- A read of one job's transfers looked proportional to its targets. It scanned all of the customer's records in each shard, up to 3,000 jobs for each spacecraft. It now seeks to the job in each spacecraft's records.
- A retry first was to write the transfers, and then clear the halt. A crash between the two leaves them waiting for ever. In the other order, the leader sees the old failures and halts again. So the retry is a change in the record.
- A retry cannot start its lowest stage at once. A canary that ended `command_failed` is not retried, so the second stage would start although the first had failed. Every retried target therefore waits.
- A rollback that removes the new names and then restores a link is not repeatable: after a crash, the second run removes the old files through that link. Each such name records its replaced ancestor.

## Tests

`TestNoTargetStartsEarlyWhateverCrashesOrRepeats` crashes requests and leaders after any write, and replays old leaders. It fails without the second read of the record, without the pause, and if retried targets do not wait.

## Limits

- A rollback restores files, and restarts no program.
- If a file cannot be restored, the target ends `failed`, says so, and the snapshot is dropped. Keeping it would block, or later undo, the push that repairs the payload.
