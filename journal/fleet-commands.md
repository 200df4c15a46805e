# Fleet commands: a receipt before the start

## Problem

A model tester ran a command on 50 payloads with `push --then`. That needed a TCP server of its own, and five failures showed as `installed`.
`pull`, `file list` and `file delete` refused `sat-*`, and after a 5-byte append, `pull` fetched the whole log again.

**Invariant.** A run's program starts at most once on a payload, and only before its deadline by the spacecraft's clock. Its outcome says whether it started.

## Decisions

A run is a job without content, so it has the deadline, retries, stages, backups and reply records of a push. The gateways repeat its request whenever they lack a receipt.
Only the agent decides whether it starts. Only the chosen option of each row was built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What identifies a run on board? | The digest of the job's ID and program | Its version: two gateways can choose the same one, and a job that is created again after a restore has another |
| What follows a crash? | The receipt "may have run" is durable before the start, as for `--then`, and the result replaces it | Recording after the end, which repeats `reboot` for ever |
| How many receipts? | The 1,000 with the highest versions. A run below all of them is answered "may have run" | Keeping all, as `--then` does: at 48 KiB each, a run every minute is 25 GB a year. Removing by age: a retry can come at any time, and the payload's clock may be wrong |
| A program that cannot start | `failed`, and a retry may start it | Exit code 127, which is final, and is also a script's own code |
| The agent dies | The group's leader is a `sh` that reads a pipe from the agent, and kills the group at its end | `Pdeathsig`, which kills only the child, and exists only on Linux. A cgroup needs privileges |
| Order | Concurrent, up to 16; `--after` orders two | One at a time: a hung command would block the one that kills it |
| Reading output | One request for each target, to that target's shard | Output in the job, which every poll would carry: up to 14 MiB for 300 targets |
| Output on a terminal | Each line starts with its target, and control characters are escaped. JSON also escapes DEL and C1 controls, which `encoding/json` leaves | Raw bytes for one target: a script's behaviour would change with a pattern's matches |
| `pull --append` | The local file is the prefix with which a pull already resumes. Its SHA-256 detects rotation, truncation and rewriting alike | Inode and length, which miss `copytruncate` once the log has grown again. A write in place: a failed digest would leave a damaged file |
| Who encodes a pull's request? | The gateways, from JSON, so that grants can check its paths | Parsing the client's bytes as they are uploaded |

`--append` costs a read of the whole log on board, and a local copy of it. A pull's request now has at most 4 MiB, so it names 200,000 stored files instead of a million.

## Measurements

The `kovarra` fleet as separate processes on 16 cores of a shared machine, with data in memory, and all 300 spacecraft in a pass at 2 and 50 Mbit/s. Seconds for the whole command, in three runs:

| Command | Targets | Seconds |
|---|---|---|
| `run`, queued in a gap | 300 | 0.22 to 0.23 |
| `run --wait -- uname` | 1, 30, 300 | 0.19 to 0.20, 0.32 to 0.39, 1.3 to 1.5 |
| `run --wait --json`, with 48 KiB of random output each | 300 | 3.7 to 4.8 |
| `job output` of that, as text and as JSON | 300 | 2.2 to 2.5, 2.7 to 3.0 |
| `file list --wait`, `file delete --wait` | 300 | 1.6 to 1.7, 0.8 |
| `pull --append` of 1 MB each, and of 5 bytes each after 1 to 3 MB | 300 | 4.1 to 4.3, 1.3 to 1.8 |

A gateway was killed 0.4 s after the start of a `run` on 300 targets, twice. Each time, all 300 ran once and had their output. Larger fleets were not measured.

## Wrong guesses

- A wait polled every 20 ms for each running target, so a run on 300 targets took 4.3 to 6.4 s, and their deletion 3.8 to 5.2 s. The interval now reaches that only gradually.
- Closing the agent's lock file did not release the lock while another goroutine was between fork and exec. In one process, 34 restarts failed in 150 repeats of four tests, and none after an explicit unlock.
- The first design removed the receipt of a program that had not started. That would lower the count of receipts below 1,000, and so readmit the oldest runs. It is now overwritten.

## A payload that loses its state

"At most once" first had a stated limit: a payload that lost `.passvpn` before the gateways had the receipt could run the command again. A model tester reproduced it with a kill of the agent and a deletion of that directory.
The command ran twice, and the job ended `completed`. That is neither explicit nor unavoidable, and `run -- reboot` on a payload whose directory is in memory would loop.

| Option | Verdict |
|---|---|
| A repeat only asks for the receipt | Every request that a fault cuts just before the agent reads it would need a manual retry, and so would each job after a restore |
| The agent's state has a random ID, which the request names | The gateways do not know it before a payload's first job |
| The state has a creation time, and a repeat needs one that precedes its job | Chosen. It is written at the first answered time query, so it needs no polling |

The cost is a cautious answer: a payload that has never asked for the time, and whose agent has restarted since the job's creation, refuses a repeat that it has not run.
The same tester found a `--check` that started after the job's lifetime, behind another push's check. A check now has the deadline of a command.
