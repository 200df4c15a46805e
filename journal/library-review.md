# Review of library assumptions, isolation and documented limits

Each use of a library was read by someone who had not written it, and each documented limit was checked for a default that loses or leaks data.
The relevant source of flynn/noise and gVisor, and wireguard-go's key rotation, were read beside ours. Raft, TLS, fsync and the rest of
WireGuard were checked against their documented rules only.

## Fixed

| Area | Finding | Change |
|---|---|---|
| Noise | `ReadMessage` rolls back after a wrong tag, but not after a failed DH. One WireGuard response with a low-order key made the real response fail | The point is checked first, as `link/session` already did |
| WireGuard | After crossed handshakes, each side ended as a responder, so neither would rekey before the 180 s limit | wireguard-go's rotation: the unconfirmed session becomes the previous one |
| WireGuard | Gateways share a key but not the last timestamp, so a copied initiation moved a working session's endpoint | Only a transport message or a response moves it |
| WireGuard | Unconfirmed sessions and abandoned initiations were never erased | They are |
| WireGuard | A peer loaded just as its device was revoked could miss the removal (by reading; no test) | The registry is read under the peer lock |
| Loop | Callbacks already queued ran after `OnFatal` | None runs after the context ends |
| Log | One damaged byte of metadata erased a spacecraft's or a single gateway's whole log | See below |
| `connect` | A stop discarded bytes that loopback had acknowledged, and exited 0 | It waits while the gateway saves them, and otherwise fails with their destinations |
| Isolation | `free_uplink_bytes` gave the exact backlog of other customers | Theirs counts only up to the caller's own. The cost: `push --dry-run` is optimistic on a busy shared spacecraft |
| Isolation | Addresses are never reused and the quota counted active devices, so one customer could use up all of them | Revocations are limited to twice the quota |
| Override | A gateway that had just started applied an override before it heard from healthy peers, with a token that they knew was revoked | It waits 3 s and checks the token again |

## The only copy of a log

**Rename the corrupt files, and start empty (failed).** The simulator's disk check refused it: a spacecraft kept 563,955 bytes where at most
180,224 were expected. The check was right. Nobody can fetch or delete those files, so the data was still lost, and the space too.

**Keep the valid prefix, and nothing else (rejected).** That is a rollback, which can run a command twice.

**Chosen.** A node without peers writes each checkpoint twice. A spacecraft cuts the log at a damaged record, after it has saved a marker
file. While the marker exists, a boot fails every stream that is not yet connected, since the lost records may have connected it.
It loses the writes after the damage, not its backlog. A single gateway has an operator, so it refuses to start.
Eighty new simulator seeds passed, with 61 damaged spacecraft disks. The marker [later proved redundant](spacecraft-restart.md), which also settled that damage to the last batch set none.

## Checked, and no mismatch found

- **Raft** with asynchronous writes: responses wait for their write, commits are applied in order, and one configuration change is pending at a time.
  Raft's documentation forbids reusing a node ID with lost state. We do so on purpose, behind [recovery](replica-recovery.md).
- **gVisor**: without a user timeout an endpoint never gives up, ACKs bypass the receive buffer's limit, and the FIN-WAIT-2 timer needs a closed socket.
- **TLS**: `VerifyConnection` runs at both ends, resumption is off, and only gateways have host names.
- **fsync, O_DIRECT**: a failed sync is fatal, except on a full disk, where the batch is written again. Direct and cached I/O never write the same block at once.

## Fixed later

| Finding | Change |
|---|---|
| A token revoked while a gateway was down could override recovery there | The command also proves possession of the deployment directory, with an HMAC under the link key. A code in the gateway's log would have made it two commands |
| Until its registry was current, a restarted gateway admitted a removed node's certificate | The registry keeps removed names, and they are refused from the start. A removal during the gateway's own downtime takes effect when it hears of it |
| wireguard-go limits each peer to 50 initiations a second | So do we, with a burst of 8 |
| Under load, wireguard-go asks a cookie of responses too | Responses under load get the same limit instead. They must name a random index, and a cookie would repeat every handshake of a large takeover |
| Only the last level of a new data directory was synced | `vfs.CreateDirectories` syncs each |
| `connect` forgot a connection's unsaved bytes once both ends had sent their FIN | The relay lasts until they are acknowledged |
| Three empty gateways started from the first registry again, with its revoked tokens | See [restore](restore.md) |
