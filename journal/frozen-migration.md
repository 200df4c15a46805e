# Frozen migration, and no older peers

## Problem

Replicas replay the log from different snapshots, so a logged command had to keep the effect that it had when it was logged. Each fix therefore added a branch on the
command's revision: 79 in 29 files of `custody`, with six behaviours interleaved. The same habit kept fallbacks for older gateways, spacecraft, agents and clients,
and five open bugs (`leads-7`, `outcome-1`, `recover-7`, `recheck-3`, `markers-1`) showed only beside one of those, or on its data.

## Invariants

- The live rules have one behaviour, and the data of every release still opens.
- A peer of an earlier release is refused by name. No code exists only to serve one.

## Options for stored data

| Option | Why not |
|---|---|
| Keep the branches | The next three redesigns would have added a seventh revision instead of deleting code |
| Convert each node's files offline | Uncommitted tails differ between replicas. Each would convert another state, and the later leader's tail would apply to it under other rules |
| Require an upgrade through 0.3, with a checkpoint | It ends the promise that the data of 0.1 and 0.2 opens, and a crash can still leave a tail |
| **Replay old entries with a frozen copy, and convert at a committed barrier** | Chosen. It costs a copy that nobody has to read |

`custody/migrate/frozen` is 0.3's `custody`, its log decoder, and the `fleet`, `admission` and `schedule` packages that they use. Unreachable functions are left out; otherwise only its import paths, `entry.go` and `export.go` differ.
The first byte tells the formats apart: entries have 1 or 2 before and 3 now, snapshots 1 and 7, history records 1 and 3.

A replica is in one of three states (`shard/migration.go`).

| State | An old entry | A new entry | Its snapshot |
|---|---|---|---|
| Initial | Starts a frozen machine | Is applied | Empty |
| Old | Is applied by the frozen machine | Converts the state first. This is the barrier | Version 6 |
| Current | Halts the node | Is applied | Version 7 |

A leader with old state commits an entry without commands before it serves. The conversion reads only the version 6 snapshot, so it does not matter where a replica's replay began.
A crash, a lost barrier, a snapshot from a peer and a recovery override need no rule of their own: each restores a snapshot, which selects the state.

The initial state must have an empty snapshot. With a version 7 one, a wiped replica that checkpointed before its first entry would halt at the old entries that follow.
Starting every replica in the old state would also work, but would make each new cluster depend on the frozen copy.

Fields are copied by name, and `convert.go` has the rest. A test compares the frozen and the current types, and fails until each removed or added field has an explanation.
History batches outlive the barrier by 30 days, so their records are converted when they are read. Backups are JSON, whose decoder skips a removed field; the same test covers their type.
Job records and the stations' change logs have no frozen copy: their types only gain fields, which golden encodings enforce.

The cost is one pause of a shard's loop at the barrier, for one snapshot and two decodings of it. That took 1.7 s for 100,000 streams, on a busy machine.

## Older peers

| Peer | Mechanism | What is shown |
|---|---|---|
| Gateway, station | Node protocol 3, in the transport's hello | A log line, and `gateway_version_refused` or `station_version_refused` |
| Spacecraft | Link protocol 3 | `link_version_refused` |
| File agent | A job's request starts with the version byte 2, which an older agent rejects before it reads a field | The job fails with "install the current release's agent" |
| Client | A push whose request lacks that version is refused | 400, with the cause |

The first plan was to raise only the replication protocol's version, as 0.3 did. That leaves stations unchecked, so the transport now refuses, and replication's own list of such peers is gone.
A gateway remembers a spacecraft's link version from its last handshake. Sealing permits with that would have let an old spacecraft use a pass without a backhaul, so the saved version is raised to the lowest supported one.
An old agent skips unknown fields, so a version *field* would not have stopped it from running a command after its deadline. Requests that 0.3 has queued keep their bytes, and the current agent serves them.

The first version recognized the old agent's error by its last words, and so mistook a current agent's report of an unreadable record for it; an existing test caught that.
All five refusals were seen with 0.3's executable beside the current one.

An old client's plain API calls cannot be told from those of a user's program, and keep working. `markers-1` concerns files that a client of 0.2 has left for up to 30 days; the changelog has the step for it.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| Replay of revision 2, revision 0 eviction, packed records, golden encodings of 0.3 | Moved to `frozen` | Unchanged |
| `TestUnknownCommandHaltsAndKeepsItsPayload` | Has old and current entries | Two more cases |
| `replication/version_test.go` | Replaced by `TestPeerOfAnEarlierReleaseIsListedUntilItIsUpgraded` | The refusal moved to the transport, and is tested over real sockets |
| `client/oldergateway_test.go`, `TestSendWorksWithoutAwaitsUpload`, `TestRestoreRejectsNoPushOfTheFirstClient`, `TestStatusOfAnEarlierReleaseHasNoReadDeadline`, the derived recovery key's cases | Deleted | Their fallbacks are gone |
| The audit's `-audit.upgrade`, and the scripts with an older spacecraft, agent or client | Deleted | No two releases run together |

## Second reading

This is a model's verdict, from one that wrote none of the code above. The removed tests covered only fallbacks that are gone, so their removal is sound.
Five bugs planted in `convert.go` passed the package's tests, among them a shutdown proof after a crash. `migrate/restart_test.go` now covers them.
Dropping the response's uptime trailer had made an old spacecraft's refusal unauthentic, so `status` named nothing while its passes were lost. The ground now also reads a response without its last 24 bytes.
`TestRefusalOfAnEarlierReleaseNamesItsVersion` covers that. Six loaded upgrades from 0.3, with kills, a wiped or lagging gateway and crashes in the first start, delivered all 1,192 streams once.

Another model read the second attempt without the trailer, and accepts it, since that message must still be authentic. It ran the test, but not 0.3's executable.
