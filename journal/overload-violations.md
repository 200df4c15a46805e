# Wrong answers under overload

## Problem

Overloaded runs had shown a connection out of order, a late expiry, datagrams that were neither delivered nor reported, and `true_outcome` violations.
None had been traced, and their runners had been saturated too. Slow answers are the open bug `old-1`. The question here was whether data was lost, reordered or misreported.

## Method

Release 0.3 ran with its three gateways pinned to one core, and everything else on seven others. No run below was invalid unless it says so.
A patched build logged each datagram that reached an edge, and the time at which each event was logged.

| Run | Result |
|---|---|
| 12,000 to 30,000 streams of one write a second, with and without a killed gateway (four runs, one invalid) | Slow answers and late events, and up to 2.2 % of the datagrams lost. No `true_outcome` or order violation |
| Gateways paused at random for up to 2.5 s | The same. Of 2,695 datagrams that reached an edge, each arrived or was reported |
| 5,400 streams on two ports, while the runner, or the runner and the spacecraft, were paused at random (invalid by design) | No violation |
| 22,000 streams, a killed gateway, and 40,000 datagrams to 12 spacecraft without streams | **21,298 of 21,490 datagrams** "neither delivered nor reported" |
| 45,000 streams of 1,900 engineers; the gateways got more cores after about 7 minutes | **42 `true_outcome` violations**: 13 resets without an event, 9 of them without an outcome, and 20 second empty streams |

The original runs kept no history. So the causes below give the same symptoms, but are not proven to be theirs.

## A former owner reset live connections

**Invariant.** A gateway resets a timed-out handshake only once custody has committed its end.

An overloaded gateway can lose a device without learning it for minutes. Its copy of a handshake heard nothing, and timed out after 90 s.
It then sent a RST at once, and another when it next heard the device, although its detachment was fenced. Both have the sequence numbers of the connection that the new owner serves.
The client was reset, while the stream stayed open. Three connections of one device were reset in the same millisecond, which pointed to the deferred RSTs.

The timeout is now silent, and a RST is deferred only after a committed detachment. That also covers a provisional attachment whose replacement took over a minute.

| Build | Resets without an event | Handshake timeouts without a committed detachment | Second empty streams |
|---|---|---|---|
| 0.3 | 13 | Not counted | 20 |
| 0.3 with the fix, two runs | 0; 0 | 2,943; 4,163 | 7; 15 |

Tests: `TestHandshakeTimeoutOfAFormerOwnerResetsNothing`, which fails without either half of the fix, and `TestCommittedHandshakeTimeoutResetsTheClient`.

**The second empty streams are true.** Each ended `cancelled` without a byte, and never reached the payload. Of the last run's 15 clients, 4 were refused, 3 had their bytes delivered once, and 8 connected but had no byte saved, and a `cancelled` event.
Copies of one SYN are committed separately if the first stream has ended meanwhile. The checker excuses that only during a fault that it caused itself, and was not changed.

## A slow commit made a port silent

**Invariant.** Only a port that ignores probes may be overtaken.

A dial counted the probes that it got from its last ACK until its first acknowledged byte. That time includes a commit on board.
If that took over 1.2 s while a later dial was being repeated, the port counted as silent. A stream to another port then overtook the streams that waited behind it.
The queue now records that the payload has shown a socket. Such a dial can still be skipped, which changes no order, but it says nothing of its port.

| Test: 24 connections on two ports, with commit stalls of 0.4 to 7 s | Out of order |
|---|---|
| Before | 12 of 150 runs |
| After | 0 of 150. Three runs timed out in their stalls, against one before |

- **Wrong guess:** the runner's record of the time of acceptance. It is taken from the packet, on one goroutine.
- Pausing the spacecraft shows nothing, because the probes pause too. Neither did a stall of 2 s at every seventh acceptance.
- **Rejected:** leaving the queue at the acceptance. It kept the order of handshakes, but a later connection could precede an earlier one's first byte, and `TestSkippedStreamsRegainTheirOrderWhenTheirPortOpens` failed in 1 of 30 runs.

Tests: `TestSlowCommitDoesNotMakeAPortSilent`. The model of `TestHostAcceptsInOrderAcrossRestartsOutagesLossAndLocks` now delays that commit, fails at seed 3 without the fix, and passed 8,000 seeds with it.

## The datagrams were still queued

The runner's drain gave a spacecraft with only datagrams one contact of 6 s, and did not wait for its end. The overloaded leaders missed it.
At the end, 37,596 of the 40,000 datagrams were in their queues, and ten of the twelve payloads had none. The drain now continues while a queue has datagrams.

With that runner and the same gateways, 39,330 arrived, and 408 had an `outcome_unknown` event. Of the other 262, 222 never reached an edge, and 40 had entered the gateway that was killed.
Both are stated limits. Every datagram that reached a gateway process which was not killed arrived or was reported.

## The late expiries were only slow

In the worst run, 39 expiries were logged a median of 0.5 s before the client's deadline, which starts at the ACK, and at most 26 s after it. The runner read them a median of 78 s later, and at most 145 s.
In three runs, no stream's first byte was delivered after its deadline. This is part of `old-1`.

## Existing tests that changed

- `TestHandshakeIsNotCommittedBehindALockedStream` checks the order of both handshakes, not only the first.
- The drain waits longer than before. The checker is unchanged, and datagrams that stay queued through 30 s without progress still count as lost.

## Second reading

By a model that wrote none of this. It repeated the run of 45,000 streams on this release, with three gateways on one core for eight minutes.

- There was no reset without an event, and no violation of P1, P5 or the order. Two `true_outcome` violations were second empty streams; the others were slow answers (`old-1`).
- **That limit is a fair trade.** The client whose history was traced got a RST and a `refused` event, and its two streams ended `cancelled` without a byte or a connection to the payload.
  The manual's definition of `cancelled` omitted a handshake that never completes, and now has it. Hiding the event would leave a client that did connect with an unexplained RST.
  Copies of a SYN that were replayed during a connection, and 0 to 68 s after its end, left no stream on gateways that were not overloaded.
- The checker is right to stay as it is: on gateways with enough CPU time, such a stream would be a bug. The changed tests are as strict.
