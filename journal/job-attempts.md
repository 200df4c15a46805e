# Job attempts: repeats, owners, dependencies and late receipts

## Problem

Model testers of 0.4 combined jobs with grants, retries and faults. Most finds had one of three causes: a client decided from a listing that its grants had filtered,
a retry or resumption rebuilt a condition that only the first attempt had, or an absent record counted as success.

**Invariant.** A job's owner, confinement, pause and dependency belong to the job, and hold for every attempt. Only the gateways, which see every job, compare jobs.

## Decisions

Only the chosen option of each row was built. The others were rejected by reading the code.

| Question | Chosen | Rejected |
|---|---|---|
| Who finds the job that a push continues? | `POST /v1/job-matches`. The gateways read a directory's names from the blob store, so another machine gets the same answer | A flag on the creation: the client must consult its own record of unreported commands between the answer and the creation. Showing a restricted account more jobs |
| An equal push from another device | A job of its own, or a refusal if it has a command | Moving the queued stream to the new device, which needs a cancellation that a station may not confirm |
| A colleague's retry | The colleague's device sends, and `Owner` keeps the creator. The field is absent until they differ, so 0.4 can read all other records | Keeping the first device, which may be revoked. Refusing the retry, which the manual allows |
| A deletion with `after` | The gateways hold it until that job's outcome | A check in the agent: an agent of 0.4 would ignore it, and the gateways do not know its version |
| A dependency whose record is evicted | The job fails. An attempt that has seen the success notes it in `Request.After`, as a key without a version | A new field, which 0.4 could not read during the upgrade |
| A receipt that expires on board | A query after the deadline, whose dependency no job has. Agents of 0.4 answer it from their records, and do nothing else | A longer lifetime of the stream: custody derives save times and the rounding of deadlines from it |
| The limit of unfinished jobs | A read before the commit. A committed change writes with a limit that no scope reaches | A flag in the logged command, which a replica of 0.4 could not apply. Failing only the full target, which starts a refused job elsewhere |
| A closed `--then` port | The agent dials until the deadline, and the target's message names the port | A repeat by the gateways, which sends nothing during a gap |
| Runs beyond the last 1,000 | The agent keeps an empty file for each until its deadline, so only a repeat is in doubt | Trusting `IsRepeat` alone: a delayed first attempt could follow its own retry |
| A search of jobs | The shards filter by encoded bytes, and the gateway checks pages of candidates | Decoding transfers in the shards, which would make custody depend on jobs |

## After a restore

A restore or an override loses later jobs and retries, so the list of jobs proves nothing about the time since. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who marks the doubt? | The reader: each listed record has the shard's time of loss | The backup, which leaves out overrides and the backups of 0.4. The override's command, whose replay must not change |
| A push that equals a job from before the loss | A new job, or a refusal if it has a command | Asking the agent whether the version is still the newest: one of 0.4 answers with the old receipt. Raising the job's version: an agent that has lost its state compares its age with that version, and would repeat the command |
| The state of a target in doubt | Unchanged, with `is_in_doubt` and a message | `failed`, which erases why every old job had ended |
| The successes of a long rollout | A record of a new kind, which 0.4 never reads | A set in the job record, which 0.4 could not read in any rollout, and which every success would rewrite |
| The order of updates | One at a time, by serial, checked before every attempt | `After` on the earlier stream, which orders only the first attempts, and fails an update if the one before is rolled back |

## Wrong guesses

- A loop of time queries from the agent's start did not date its directory in time: the test stopped the agent within half a second of its first push. Each request now also makes a query until one is answered.
- A stream's `IsHashed` does not tell a job from a pull, because both can lack it. A filled stream has `ExpectedBytes`, and a pull has none.

## Still open

- Packing an image still fails without temporary disk space.
