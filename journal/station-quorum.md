# A quorum of stations after a restore or an override

## Problem

The stations hold the only copy of registry changes that outlives the gateways. Release 0.3 read it under two rules. A restore waited for every station and gateway, so one dead machine blocked it (restore-1).
An override waited 5 s for anybody, so it admitted a revoked token while the stations were down (split-6). Neither rule was matched by one for writing.
The stations returned no gateways or placements (keeper-2). And of two overrides that shared no gateway, the one with the later clock erased the other's commits (split-1).

## Invariants and mechanisms

**Nobody is served before the revocations are known.** Of N stations, a write quorum is N/2 + 1, and a read quorum is the rest plus one.
A removal waits up to 2 s until a write quorum has written it to disk, and reports the shortfall. Both kinds of recovery resume only after a read quorum has returned an authentic change.
They then wait 5 s for the other nodes, so a change with fewer copies still survives if its holder runs. After that a restore is in the same state as an override, and a late node with a lost change forces a review.

**An override knows the latest membership of any station that it hears.** A station's view already had the gateways, placements and shards. It now has their MAC too.

**No override erases the commits of one that it has not seen.** A replica that has committed since an override ignores a peer with a higher epoch, unless that peer's log has an entry of the replica's epoch.

## Options

Only the chosen ones were built.

| Option | Assessment |
|---|---|
| Fail a revocation that lacks a write quorum | It is in effect, so an error would be false, and a stolen key must be revocable while stations are down |
| Put the membership in the change log | Each move would add an entry of several kB, and push revocations out of the log's 2 MiB |
| Take the next epoch from the stations | In split-1 the station is down for both overrides, and `stop-replay` must remain possible. **So the epoch does not strictly grow**, and no key may be derived from it alone |
| Never erase a diverged replica | Every lost gateway would need an operator on its return. Now only one that has missed a second override can |
| Only refuse the erasure | The abandoned replica would still win the election with its higher term, and stop the group |
| Make a first start, and a sole gateway's start, wait for stations | It would close old-10 and storage-4, but stop a deployment whose stations come later, and a single gateway whose station is down. The second reading changed this |

Little could be deleted. `control` replays old logs with its live code, so the earlier steps keep their effect. The deployment directory's membership and epoch still serve an override without stations.

## Results

`TestRecoveryKeepsEveryRevocationThatAWriteQuorumHasStored` tries all 672 combinations of 2 to 4 silent, empty, outdated and current stations, for both kinds of recovery.
`TestSurvivorOfAnAbandonedOverrideErasesNothing` passed 200 seeds. Those two, `TestOverrideTakesOnlyAnAuthenticMembershipFromAStation` and `TestOverrideAdmitsNobodyBeforeAReadQuorumOfStationsHasReported` fail with their mechanism disabled.

A wrong guess: the membership alone did not close keeper-2. The replacement gateway had the only logs of two shards and needed an override, but the old profile could not name it. The client now asks the cluster for its address.

A replica could still take the abandoned epoch as its term from a third, empty replica, and then be elected. So the check [now covers terms too](bugs/0.4-D2.md).

## Limits

- **A revocation without a write quorum** can be undone. The command says so. No recovery can distinguish it from one that was never made.
- **Added stations.** If only a minority of the old stations stored their addition, a write quorum of the new set can miss a read quorum of the old. The revocation is then undone until one of its holders is registered and reports, or is repeated. A backup after the addition closes this for restores.
- **old-3.** A shard with one failed and one slow replica saves nothing until the slow one has caught up. No byte is lost or acknowledged, and `status` warns beforehand. [Both fixes](bugs/old-3.md) traded this stall after two faults for lost passes or weaker recovery after one.
- **old-18.** All six copies of the batch are destroyed. `key_unverifiable` is the true answer, and [accepting the key](bugs/old-18.md) could run a command twice. No stream's bytes are in a batch.

## Changed tests

- `TestOverrideResumesRestartedGatewaysWithoutACheckpoint`, `TestOverrideOfTwoOfFourControlGatewaysSetsClusterTime` and `TestOverrideKeepsAGatewayThatOnlyTheDeploymentDirectoryKnows` run no station, and so relied on split-6.
  Each now also requires the suspension, and ends it with `stop-replay` and `resume-access`. Their other checks are unchanged.
- The scripts of split-1 and split-6 relied on it too, and got the same steps, or the station's return. That of keeper-2 with `--removed` got the override on the replacement gateway that its other case already had.

## Second reading

By a model that wrote none of the above. It then made three changes, which no other has read.

**A restarted sole voter waits for the stations (storage-4).** Its view does not become current, so it admits nobody and hears no station's traffic, until a read quorum has subscribed with a revision that is not later than its own.
The state is not replicated: a command in a rolled-back log would only raise its revision towards that of the stations. `resume-access GATEWAY` needs the recovery key, since the token may be one that the lost commits revoked.
The revision is compared, not the membership, so a lost revocation is noticed too. It is not authenticated: a station can make a restart need the operator, and `status` names it.
A first version exempted a cluster that no station had ever reported to. The script, which runs no station, then still lost 450 of 470 acknowledged streams. Without the exemption it lost none in 18 runs, with one added `resume-access`.
In one more run, the two paused peers were found dead, and their logs were not kept. At that time a waiting gateway did not exit when a later one dialled it; it does now.
Adding a gateway waits for no write quorum, so a growth that every reporting station has missed is still detected only by such a dial.

**Every cluster starts its change log**, as soon as a gateway is current. An override from a disk that predates the key still waits for no station.

**A write quorum covers the earlier station sets.** With gs-1 down, gs-2 and gs-3 added, and a device revoked, the command gave no notice, although a restore waits only for gs-1.
A removal now also needs a holder in every read quorum of each set before an addition. The sets come from the change log, so nothing new is stored. Decrypting a full log took 47 ms on a busy machine, off the loop.
The notice can be needless, if a station that is down now had stored the addition. A backup with no station at all is not covered. This replaces the limit "Added stations".

| Limit | Verdict |
|---|---|
| A revocation without a write quorum | Agreed. The notice appeared exactly when a majority was down |
| old-3 | Agreed: nothing is acknowledged or lost, and `status` warns. Its script was not run again |
| old-18 | Agreed, by reading: no copy survives, and `key_unverifiable` is true |
| old-10, a reinstallation without `cluster restore` | A limit, by this reader's argument alone. The files equal those of a first start, which must not wait. In the script, the revoked device's command was accepted but never ran, `status` named the restore, and the reader got `restored` |

The three changed override tests are stricter than before. `TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem` now resumes its restarted gateway, and makes one change before it copies the disk.
Without that change, 2 of 27 runs copied a disk whose seed had no commit index yet, so `status` knew no token.

## Third reading

By another model, of the second reader's three changes. They are accepted: their tests pass, and the wait needs a read quorum, counts no empty station, and ends otherwise only with the recovery key.

**The undetected rollback of a single gateway is no limit, and is open as `rollback-1`.** Losing what only that disk had is unavoidable. But the gateway also takes its stream numbers from the old disk, and nothing warns.

| After the rollback | This release | 0.3 |
|---|---|---|
| New saved streams with reused numbers stay `active` in a usable pass. One run waited for their deadline, and they became `unconfirmed` | Every run in which lost streams had reached the spacecraft | The same |
| A new stream continues a lost one's open connection: `OLD-` and `new-command-2` arrive as `OLD-command-2` | 4 of 6 runs | 0 of 8 runs |
| A command is delivered, although the recall of its cancellation was confirmed | 1 of 1 runs in a gap | Not run |

A restart on the current disk shows none of this. Joining two streams is probably a regression: it showed in 0 of 12 runs on commits up to 14ba5207, and in 2 of 4 on 3cdbae26 and its parent.
The wait for the stations (8e084964) lies between those and changes the timing of a start, but the cause was not traced.
A fix was not built. Each start of a sole voter could take stream numbers that no earlier start can have used, as a restore does. The lost cancellation would remain.

**The reinstallation without `cluster restore` is a fair limit.** It needs the loss of every gateway and a step that the manual forbids, and its files equal those of a first start.
In one more run both sends exited 0, the revoked device's command never ran, `status` named the restore, and the valid sender got `restored`. A station on an empty disk was not tried.

## The traffic mark, which closes rollback-1

**Invariant.** After a possible loss of commits, nothing pending is transmitted without a new request, and no stream number repeats. A single gateway broke it because its stations witnessed only the registry and the plan.

| Option | Assessment |
|---|---|
| A counter beside `generation_file`, as on a spacecraft | It misses the rollback of a whole machine |
| Compare the spacecraft's highest fence | Two starts from one copy have the same term, and a cancellation in a gap never reaches the spacecraft |
| Raise the view's revision after traffic | Stations store no view without content, and each step would conflict with a registry change's expected version |
| Each shard's term and index at the stations | Exact, but a vector in each station, and compaction forgets the terms |
| Only new stream numbers at each start | It ends the joined bytes, but a delivered or cancelled stream of the copy would be sent again |
| **A mark in the control log, stored by the stations; and new numbers at each start** | Chosen. The mark shares the shards' log, so no copy of the disk has it without the traffic before it |

The mark follows traffic by up to 0.25 s, so the new numbers cover a disk that lacks only that moment, as an asynchronous mirror may. `resume-access` is now refused once a station has proved a rollback,
and `override-recovery` works on a sole voter that waits. A cluster of several gateways commits no marks. With the mark's comparison disabled, `TestSingleGatewayOnACopyThatLacksOnlyTrafficNeedsAnOverride` fails.

### Second reading of the traffic mark

By a model that wrote none of it. A mark has no write quorum, so the read quorum can miss it: of two stations, the one that had been cut off ended the wait. The other's later mark was ignored, and then overwritten.
Waiting for all stations would let one dead station block each restart. An automatic override would let one station fail all pending streams. So a late station's first report now raises `gateway_rolled_back`, and the operator decides.
The problem is only in memory and in the log. This fix has had no second reader.

Commits that no station has heard of are lost without a trace, so that is no limit with an explicit outcome. It is accepted as an assumption about the disk, like that about a spacecraft's counter:
the only remedy is to wait for a station before each acknowledgement, which would refuse all traffic while the stations are cut off.

### A late station stops the gateway

**Invariant.** Once any station has shown a lost commit, nothing is saved or transmitted until an override, across restarts.
The warning above broke it three times: the gateway kept serving, a restart cleared the warning, and a second restart before the late station's return hid the rollback,
because the disk's own marks were by then later than the lost one.

| Option | Assessment |
|---|---|
| An automatic override | It fails pending streams without a person's decision, and loses the chance to start on the current disk |
| Make the view not current again | The edge, the API and the renewal rely on that flag never falling |
| A file with the disk's mark for each unheard station | Up to one fsync for each station at each start, before its first notice |
| Store the gaps between the marks of two processes | It needs the lost marks to precede the new ones, and a rolled-back machine's clock may not give that |
| **A mark names its process; the proof is committed, and the process exits** | Chosen. The next start is in the wait that an early station causes, so the serving variant and its table are deleted |

A process was first named by the time of its first mark. With a clock that stood still, two starts from one copy got the same name, so it is now random.
A registry or plan change also causes a mark, since a late station's revision proves nothing after the next change. Only a station's first report to each process counts, so a dishonest station can stop the gateway no more often than before.

A suspicion that a waiting gateway transmits through a station that never stopped was wrong: `FilterStations` drops that station's messages, which a run with real processes confirmed.
What remains is the time before the late station's report, and the commits that no station heard of. Both are in the guarantees. The example fleet has three gateways, and so has neither.
