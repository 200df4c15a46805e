# Grants

## Problem

Access ended at the customer. A model tester's intern profile read the agent's files and replaced `firmware/main.bin` through port 7070.

## Decision

`grant.Check` is the only decision. Each layer maps its traffic to accesses, and asks it:

| Where | What it checks | After a change of grants |
|---|---|---|
| The gateway that opens a stream or takes a datagram | The port, or a pull's paths | |
| The shard's leader | Each changed stream, each payload's stream and datagram, each queued datagram as it leaves | Scans its queues, and proposes `Forbid` |
| The edge | Each attachment | Resets the connections, since a reply that is whole on the ground has nothing to cut |
| The API | `accessGranted` endpoints; all others deny. Lists are filtered | Checks again what each request has used, every 500 ms |
| Any leader's `rpc` | That the caller's registry is not older than the account's `NarrowedVersion` | |
| The job's leader | The transfer, before each step | Cancels its stream, and takes the outcome from that or from the receipt |
| The agent | That no symbolic link leaves the checked paths | |

A grant's ID is a digest of its content, so adding is idempotent, and a restore needs no counter. Grants are rows of the registry, so the change log, the audit log and the stations' quorum cover them unchanged.

## Options

- **A rule as a new column of the endpoint table**, or one more access level. The level needs no edit of the other rows, and its absence denies. The walk over the OpenAPI description fails for an endpoint that is opened without a check; opening `/v1/usage` showed that.
- **Parse the agent's protocol in the tunnel**, or close its ports. A parser would have to hold back acknowledged bytes. So ports 7070 and 5000 are closed, and the gateways build each request.
- **A pull remembers its grants, or its paths.** With grants, replacing one by a wider one would fail the pull. The stream stores its paths, for restricted accounts only. So the first grant fails the pulls that were opened before it.
- **Cut a job's stream with `Forbid`**, like any other. That discards the receipt of a push that was installed, so its outcome would be in doubt. The job's leader cancels only a stream without an outcome.
- **Derive the registry's access from payload grants.** Whoever could write any file could then move a tag that a rollout uses. Repositories have their own patterns.
- **UDP by either port.** A device chooses its source port, so that would open every port of the payload. Only the payload may match by source port. Other IP protocols are denied, because IP-in-IP can carry anything.
- **Events.** A port scan would use up the customer's event quota, which then refuses its streams. Each account has a token bucket. The first version had one key for TCP and UDP to a port, and so hid one of the two.

## What the first design missed

All but the first were found by reading, and each has a test.

- A paused gateway served a saved reply after its grant was removed: 24 of 24 requests, once the leader's check is taken out again. Leaders checked only the token. Rejecting every older registry version would have cut allowed uploads, so a request advances its version for as long as its accesses hold.
- Deduplication made a digest a capability: push a known digest to one's own path, and pull it. A restricted account now uploads each blob itself, once.
- The same on board. The gateways pass a compressed blob unverified, and the agent reused a stored archive with the claimed digest after a held job. It no longer does for a confined request.
- A link in a pushed directory was checked against the agent's directory, not the pushed one. And `self -> .` followed by `self/up -> ..` passes any lexical check, so no entry may be below a link.
- The agent served any layout whose `index.json` had a name, newest first. Write access to one directory could so replace the payload's `detector:7`. It now serves only an index that a push from the registry has written.
- That was half of it, as a model tester showed with skopeo. A reader of the repository installed its own copy, and replaced that copy's manifest file: a client that pulls a tag verifies no manifest. Or it pushed `detector:7@DIGEST` with an older digest.
  The agent now verifies each manifest that it serves, and only a writer may pair a tag with another digest. Serving only a writer's images would have closed both, but then no account could deploy without also being able to publish. Layers are not hashed on board, because clients verify them.
- A delta's base was the payload's latest push to any path. A dry run of a restricted account so gave 203 bytes for a right guess of a secret file, and 785 for a wrong one. A base must now be at a path that the sender may read or write.
  Requiring the right to read would make a CI account with only `--write` send every firmware whole.
  A second reader rejected that as a limit: each right guess shortens the delta, so repeated dry runs can read a file piece by piece. A version now records its sender, and a path that is only writable gives a base only to that account.
  Such an account sends a whole file once after a colleague's push.

## Cost

A TCP segment has no check. Four alternating runs on 8 cores, before and after the tunnel's checks, with unrestricted accounts:

| | Before | After |
|---|---|---|
| `BenchmarkSmallWrite` (edge) | 2.68 to 3.26 µs | 2.94 to 3.42 µs |
| `BenchmarkNewStreams`, 256 clients | 498 to 577 µs of CPU | 516 to 588 µs |
| The same, 4,096 clients | 233 to 256 µs | 234 to 266 µs |

The ranges overlap. A datagram is checked at the gateway and at the leader. `BenchmarkCheck`, with the matching grant last:

| Grants of the account | Unrestricted | 1 | 16 | 256 |
|---|---|---|---|---|
| `path.Match` for each pattern | 10 ns | 218 ns | 3.0 µs | 46 µs |
| Literal prefix first (on a busy machine) | 13 ns | 198 ns | 0.7 µs | 7.8 µs |

A table of each grant's payloads would be faster still, but would cost grants times payloads at each change.

On a local cluster, a connection through `connect` was reset 68, 91 and 127 ms after the start of `fleet grant remove`. A stream and a push that were staged at a station were recalled, and neither reached the payload.
