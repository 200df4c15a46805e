# Restore onto empty gateways

**Problem.** Stations and spacecraft outlive the loss of every gateway, and remember three things that an empty cluster starts again
from zero. A spacecraft refuses a lower fence. A station ignores a lower registry revision. Worst, a spacecraft still knows stream
numbers, so a new stream 2 would be taken for the old stream 2.

**Options.** The ground could adopt whatever fence a spacecraft answers with. That repairs only the first of the three, and lets a
deposed leader fence out its successor. Instead a restore starts a generation: the high bits of the registry's version, which every
gateway already has. Fences and stream numbers include it.

The generation is the minute of the restore, or the previous generation plus one if that is higher. A counter alone would repeat when
the same copy of the deployment directory is restored twice. The cost is a stream number of 8 bytes on the link instead of 1 to 3,
about 0.4 % of a full frame, and only after a restore.

**Empty gateways without a restore** started from their old bootstrap files, which revived revoked tokens. Each gateway now writes its generation beside its
configuration, and never proposes a seed of that generation again. One empty gateway is still rebuilt from its peers. Asking stations was rejected: a new cluster would have to wait for them.
A local cluster sets no such file, since its data is often deleted on purpose.

## Changes made after the backup

**Problem.** A restore undid every later change. Revoked devices commanded spacecraft again. Two customers added in the other order got each other's
payloads, because the spacecraft's configuration still had the first order. Reinstalling all gateways from `deployment/nodes` did the same, since that copy has no generation file.

The options were compared on paper; only the last was built.

| Option | Assessment |
|---|---|
| Tell the operator to repeat the changes | The previous state. Credentials work meanwhile, and the audit log that would say what to repeat is lost |
| Merge the deployment directory's registry | It sees only `cluster` commands, not a customer's revocations. Kept as the starting point when it is later than the backup |
| Suspend all credentials until an operator resumes them | Safe, but the operator still cannot know what 2,000 engineers' administrators revoked. Kept as the fallback |
| Stations store the valid credentials | An untrusted station could revoke anyone, and learns their number |
| Stations store revocations and the highest IDs | Each kind of record needs its own rule, and its own protection against forgery |
| **Stations store the encrypted changes, and the restore replays them** | Chosen. One mechanism covers every kind of record and the audit log |

- The log is a table of the registry, so the existing updates carry it. Each entry names the digest of its predecessor: a station can withhold the end of the log, and nothing else.
- A change is logged as it was proposed. Allocation is deterministic, so the replay gives the same IDs and addresses. An entry that fails stops the replay, since later IDs could shift.
- The restore waited for every station, because a change was acknowledged before any station had it. It now waits for [a quorum](station-quorum.md).
- A station gets no update and carries no traffic until it has reported. Otherwise the restored cluster would overwrite the log that it needs.
- The same report detects a reused seed: an authentic entry of the current generation at a station that this cluster has never served. A new cluster waits for nobody, which had been the objection to asking stations.
- After `stop-replay`, customer IDs continue from the generation times 128, so a spacecraft can tell a new owner of an address from the lost one.

**Left.** A change made while no station is connected, and lost with the gateways before one connects, is lost without notice. On reinstalled gateways, old credentials
work until a station connects; what they save is never transmitted. After `stop-replay`, the addresses of lost devices and payloads can be given out again.
