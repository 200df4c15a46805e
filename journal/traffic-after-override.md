# Traffic after a recovery override

## Problem

An override continues from a disk that may lack the last commits. Release 0.3 kept the pending streams alive, and guarded against a second delivery:
it released every byte, trusted only the last committed boot and process, forbade staging, and held live traffic until a handshake.
No such rule can recover a lost *cancellation*, so a command that was reported `cancelled` ran (`split-3`).

**Invariant.** After a possible loss of commits, nothing pending is transmitted without a new request.

## Decision

`RecordOverride` applies the rule of a restore. A pending uplink stream ends `failed` at once, with its bytes in doubt, and keeps them for `stream retry --in-doubt`.
Only its cut goes up, and it is never opened again, because a spacecraft that has forgotten it would report that nothing was delivered.
Each pending record is marked and gets a new version, so a job fails even between two attempts, or while its targets are being created.

This deleted the committed boot (`ConfirmBoot`), `OverrideProcess`, `NeedsHandshake` with the link's held customers, the release at an override, and the special case for keyed appends.
The migration cuts a stream that 0.3 had overridden, unless the spacecraft has reported it since.

| Option | Why not |
|---|---|
| A `held` state | It needs a new state in the API, and a command to leave it. `failed` and the retry exist |
| End the stream as one whose record on board is lost | That closes it, and discards a reply that the spacecraft has saved |
| Fail only streams, and let jobs follow | A job resumes by itself, and may have no stream at that moment |
| `--disk-is-current`, for an override that loses nothing | The operator cannot check the claim either, and a wrong one brings `split-3` back. Not built |

The cost is that a lossless override fails traffic too. A retry needs a complete upload with no byte delivered; a job's retry needs the sender's copy of the file.

## The simulator

Seeds from `FirstOverrideSeed` stop one gateway, cancel about half of the streams, lose the two other disks, and override. With the old rules, 19 of 100 seeds failed, two of them by running a cancelled stream.
Eight of the 19 were streams that did not settle, and some of those may have been the old rules' legitimate waits.

I expected the new rule to pass at once. It did not: it found three bugs of the downlink, in code that the new rule had not changed.

| Seed offsets | What happened | Fix |
|---|---|---|
| 426, 509, 686, 715, 362 | In a receive-only pass, the new leader continued the old session. The spacecraft marks a possibly delivered stream only in a session of a new epoch, so **a device got a stream twice** | An override forgets the session. Receive-only passes then carry nothing until a handshake, and the bytes stay on board |
| 84, 191, 358 | A marked stream had expired on board, and ended `expired` with no byte in doubt | The doubt is recorded before the report is merged |
| 262 | The lost commits had stopped a reply, which the spacecraft then discarded. The ground waited for it | The spacecraft reports such a reply as cut |

After these, 1,500 seeds passed. These runs have no other fault, and no jobs.

## A limit

`old-6`: a gateway that restarts within 50 s of another's partition sees the same messages as one that has returned on an old disk, after the other two saved more ([details](bugs/old-6.md)).
Continuing could lose saved bytes silently. The outcome is explicit (`no_quorum`, and `recovery_blocked` in `status`), nothing is lost, and it ends by itself when the missing gateway returns.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `TestOverrideDeliversAStreamThatTheSpacecraftNeverSaw`, `TestOverrideKeepsAStreamThatWaitsInTheCommittedBoot`, `TestOverrideAcceptsAnAppendThatCannotReplaceLostBytes` | Removed | They required what the invariant forbids. `TestOverrideTransmitsACancelledStreamOnlyAfterARetry` checks delivery after a retry |
| `TestOverrideSendsNoStreamThatALostLogMayHaveDelivered`, `TestOverrideOpensNoCompleteEmptyStreamAfterARestart`, `TestP1OverrideTrustsOnlyAnExistingRecordOfACommittedBoot`, `TestP1OverrideTrustsNoBootAfterOneThatMayHaveConnected` | Replaced by that test and `TestOverrideCutsAStreamThatWaitsOnBoard` | They forbade an opening for some boots. It is now forbidden for the trusted one too |
| `TestOverrideConfirmsNoExpiry`, `TestOverrideRefusesToExtendAKeyedUpload`, `TestOverrideDiscardsQueuedDatagrams` | Expect `failed` in doubt; the first two are renamed | No upload may be extended, with or without a key |
| `TestOverriddenShardSendsNothingThatTheReplayedRegistryForbids` | Renamed; expects a failed stream | A permitted stream is not transmitted either |
| `TestNewLeaderSendsLiveStreamsInAnUplinkOnlyPass` | Lost its stream with `NeedsHandshake` | The field is gone |
| The simulator's checks | In override seeds only, a stream from before the loss may be cut, forgotten or short of acknowledged bytes, and a payload's stream may fail in doubt. Event sequences may skip once | Content, single delivery and the counts of each outcome are still checked |

## Second reading

By a model that wrote none of this. The removed and replaced tests required or bounded an opening that is now always forbidden, so their replacements are as strict.
One relaxation was too wide: `mayHaveLostCommits` held in every seed for a transfer that started at time 0. It now needs the loss.

`old-6` is a fair limit: it refuses traffic, says so, and loses nothing unless the operator overrides.

Nine runs of separate processes combined a restore, an override and two overrides with a two-way pass, an uplink-only one and one without a backhaul. Each had a staged pending stream, a cancelled one, a forgotten one and a job. None of those arrived.
A new stream arrived once. After a restore it missed the uplink-only pass and the one without a backhaul, since the session is lost; `old-L21` now says so.

## Two wrong answers after an override

**`spacecraft_state_lost` without a restart.** Any contradiction between the two records of a stream was blamed on the spacecraft. If lost commands had finished a stream, the spacecraft had rightly deleted it.
Most pending streams had already failed with `recovery_overridden`, but not one that awaited the confirmation of its cut, nor a delivered one with a pending reply.
The reason now follows the record that is known to be old. If such a stream is later really lost on board, it also gets `recovery_overridden`; the ground cannot tell the two apart.

**An agent's confirmations that stayed queued.** The inbox's answer has bytes only after a restore or an override. If its connection was gone, as after a restart of the agent, they were kept until their deadline,
like a user's undelivered bytes, and so was their stream. They are now freed once they cannot be sent. With real processes, an override and a payload's restart in a gap left 5 bytes and a stream in `queue list` after 25 s of the next pass, and now leave none.
