# Unused streams

## Problem

An open is a request of its own, and can outlive its client: in a paused gateway, after a refusal, or when the client or the job's gateway dies before the next step.
Release 0.3 confirmed it with a second commit, unless it had `awaits_upload`. So a late open gave the payload an empty connection or stayed listed ([old-26](bugs/old-26.md), [resumed-3](bugs/resumed-3.md)),
empty connections blocked the agent ([accept-1](bugs/accept-1.md)), and a stream that expired empty kept its key ([relock-3](bugs/relock-3.md)).

**Invariant.** An API stream exists only after its first upload, read or abort. Only a client that has its ID can send those.

## Decision

Every open is tentative, and takes one commit. Until its first use the stream is neither released nor listed, and it ends without an event. The second commit, its `outcome_unknown`, the timeout of a minute and the branches for `awaits_upload` are deleted.

- **A read counts**, because a server may speak first. That removes the objection in old-26, that a default would break clients which only read.
- **An unused stream lasts for its lifetime.** A minute broke suspended clients ([awaits-1](bugs/awaits-1.md)). Its reservation ends after two minutes, as any idle one does, but it counts toward the stream limit until it expires.
- **A cancellation by filter still finds it**, or its upload would follow the cancellation ([awaits-2](bugs/awaits-2.md)).
- **The withdrawal of a refused open stays.** Deleting it would save about 50 lines, but a refused key would then keep its payload and port, which 0.3 promises to free.
- **Any stream that expires without a byte, a FIN or a reply frees its key**, since a client can also die between the start of its upload and its first byte.
- **Port 7070 needs a byte or a FIN**, because the agent never speaks first.

Wrong guess: the first version hid unused streams in the filter that also guards changes by ID, so a change of priority got 404.

| Script, once each | 0.3 | Now |
|---|---|---|
| 10 late opens after a refusal | 10 empty connections | None, and none listed |
| A keyed `send`, killed after its open and repeated after its lifetime | Exit 4 | Delivered once |
| A pull beside 300 opens to the agent | No reply in 20 s | Stored |
| Gateways killed during deletions | 2 streams without a job | None |

The figures for 0.3 are those of the bugs' pages. Tests: `TestStreamIsConnectedOnlyByItsFirstUse`, `TestUnusedStreamIsNotListedButCanBeCancelledByFilter`, `TestStreamThatExpiresEmptyFreesItsKey`.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| `TestOpenReturnsOnlyAConfirmedStream`, `TestWithdrawnStreamCannotBeConfirmed` | Removed | They tested the second commit and the timeout. No client gets the ID of a withdrawn stream, which `TestOpenIsWithdrawnOnlyIfNoOtherCallUsedItsStream` still checks |
| `TestStreamThatAwaitsItsUploadIsListed` | Replaced | The new test expects no listing, and checks what the listing was for: the cancellation |
| `TestP3RefusedOpenIsNeverListedAndEndsWithoutItsGateway` | Ends `expired` after its lifetime | It also checks that it was never released |
| `TestP3OpenThatCommitsAfterItsRefusalStaysOffTheLink` | The accepted open is used | The refused case is unchanged |
| `TestP5HistoryOutlastsABurstAndLastsForItsRetention`, the edge's `openThroughAPI` | The streams get a FIN; the fixture waits for the first write | Their checks are unchanged |

## Second reading

By a model that wrote none of this, with real processes. One script made 17 sequences of calls, and a restart of all gateways, on both 0.3 and this release.

- **Found and fixed: a listed stream without an event.** If its `after` stream had failed before its first upload, it ended while unused, and the upload then listed it as `failed`.
  A recorded load had 11 such streams, against none on 0.3. The first use now logs the withheld event, and a finished stream no longer counts as used for being named in `after`.
  Test: `TestStreamThatFailedBeforeItsFirstUseIsListedWithOneEvent`.
- **Found and stated: an open alone no longer holds a position.** The same load had 6 streams that overtook an open without an upload, and none that overtook a saved byte.
  Holding the position would let an orphaned open block its engineer for a lifetime. It is a fair trade, and has an upgrade step now.
- A client that polls `reply_saved_bytes` without a read never connects, and a read connects a stream with `awaits_upload`. Both follow from the invariant, and the changelog has them.
- About 6,280 streams that were only read got their server's banner, through nine pauses and kills of gateways.
- The changed tests are as strict. `TestP3OpenWhoseConfirmationMayCommitIsNotRefused` was removed too, rightly: it tested the second commit.
- **Not traced.** In one of three recorded loads, a stream missed its estimated pass, which had no carrier, without a `delayed` event. Its leader was paused 0.2 s after the upload, while that pass's station was down.
  Five runs that aimed at this had the event for all 138 streams.

## Third reading

By another model. The first use's event is accepted: it is added only as a finished stream stops being unused, so only once, and its test passes.
The recorded load's order check now starts an API stream's position at the answer to its first upload, not its open. That is weaker by exactly the stated limit, and it does not check a position that a read alone takes.
One more load of 21 faults passed the unchanged check of the order too. Its only four lines came from a bound that counts the expiry events of downlink datagrams against uplink ones; with both directions counted, it has none.

## The missing `delayed` event

The run was never reproduced, so its cause is inferred. Reading found two ways in which a client got an estimate that only the leader's memory had: the log already held a later pass, as after a station had seemed unreachable;
or the estimate changed between its proposal and the query's barrier. A new leader then saw no slip. A query now replies only once the log has a baseline that is no later than its answer.
`TestEstimateThatIsEarlierThanTheLoggedOneSurvivesAChangeOfLeader` shows the first way, and failed before. A listing and an unfinished upload still give estimates that are logged only within 5 s.
