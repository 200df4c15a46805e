# Faults at the edge

## A rebuilt connection was reset

`TestConnectionSurvivesRestartsOfBothEdges` failed in 19 of 160 runs on two shared cores. A new edge starts reading at the committed
delivery offset, but the peer usually has more. Its first ACK says so, the edge commits that, and custody frees bytes that the edge has yet
to read. The read failed, and the edge reset the connection. It now skips to the peer's ACK: 0 of 160. It does not skip to the committed
offset, because an API call can raise that without the peer having the bytes. Test: `TestRebuildSkipsBytesThatThePeersACKFreed`.

On board, the same failure was reported as a cut, which the ground calls `expired`. A cut that nobody ordered is now `failed`.

## A payload that was off accepted streams out of order

Each SYN has its own backoff, so 19 waiting streams were accepted as 20, 17, 11, 3 and so on.

- One handshake at a time would let a filtered port block every later stream.
- One timer for all repeats would still let a new stream's first SYN overtake.
- Chosen: order the handshakes' last ACKs, which is what orders a server's accept queue. An answer to a later SYN repeats the earlier ones
  at once, and they get 1 s. Test: `TestPayloadThatWasOffAcceptsInSavedOrder`.

## Failover behind NAT took 17 to 20 s

A dead gateway's devices are divided by ID, but a NAT passes only the holder of the floating address. If that was the other gateway, the
client waited for its own 15 s handshake timer. All gateways could initiate at once, but without NAT they would then compete for the client.
So the adopter has them try in turn. A gateway also initiates when a committed endpoint sends it messages of a session that it lacks, which
covers an address that moves between live gateways. It ignores a device that it released less than a second before, or packets in flight
would pull the device back. Each mechanism has its own test; their gains were not measured separately.

Seconds from the fault until an ssh session has answered and an scp in each direction has progressed. One run of `TestSSHSurvivesFaults...`
at 1 Mbit/s and a load average near 300. The same check takes 0.4 to 0.9 s without a fault.

| Client | Gateway killed | Paused | Partitioned | Spacecraft restarted |
|---|---|---|---|---|
| wireguard-go | 0.9 | 1.6 | 1.2 | 1.3 |
| wireguard-go behind NAT; the health check times out after 2 s | 1.3 | 3.2 | 1.9 | 1.6 |
| `connect` | 1.3 | 1.6 | 1.1 | 1.3 |
| `connect --tun` | 1.7 | 1.6 | 1.5 | 1.7 |

## A resumed gateway could pull a client back

In a benchmark, a device went silent for 15 s just after its former gateway resumed. The transmit gate stopped new packets, but let those
already inside the tunnel leave once the monitor had run again. That fits the symptom, though no packet capture confirmed it.
The tunnel is now silent too. Test: `TestPacketsQueuedBeforeAPauseAreNotSentAfterIt`.

## Crossed handshakes stalled a client for 15 s

A client changed to one gateway while another adopted it. It kept the adopter's keys, but the adopter lost the claim. The owner saw the
unknown session, and answered with keepalives, because its own session looked active. It now drops that session first, unless the device
has authenticated since. In the short `gateway-faults` benchmark on two cores, 3 of 24 runs had a stall of 15 s or more. Afterwards, the longest
wait for an ACK or a SYN-ACK in 36 runs was 2.9 s. Test: `TestOwnerReplacesSessionAfterCrossedHandshakes`.

## A wrong wall clock broke takeovers

A client ignores an initiation stamped earlier than the last one, and all gateways are one peer to it. A slow clock could not take over,
and a fast one locked the others out. wireguard-go has no clock parameter. Forbidding a skewed gateway to initiate would cost it rekeying
and takeovers, and a fork would need upkeep. So the adapter re-encrypts the timestamp with the cluster time, and corrects the library's
transcript hash through reflection. An upgrade that changes those private fields fails `TestInitiationsCarryTheClusterTime`.

## A reassigned payload kept its old customer's streams

Streams were authorized only when opened. A check in the edge would miss API streams, queued streams and retries, so the shard leader cuts
them. Each stream records the registry version that authorized it, so that a leader whose registry lags cannot cut a stream to a new
payload. Tests: `TestLosingAPayloadCutsItsStreams`, `TestOlderRegistryCutsNoStream`.

Wrong guess: when the first of these once missed its RST, a lost packet was blamed. The test had changed the device's key. The weakness was
real, though: a RST was sent once, and a client that only waits for a reply would hang if it was lost. It was then repeated for a minute.

## A RST or the answer to a SYN never arrived

[The audit](promise-audit.md) saw these rarely, in `download-quorum-loss`, which the `quorum-loss` scenario resembles. A denser variant has 6,600 connections in 150 s with lifetimes of 2 to 8 s, and each gateway
fails for 0.3 to 7 s, 3 to 14 s apart. It failed in 4 of 20 runs. A temporary log of every SYN and RST, at clients and gateways, gave these causes.

| Cause | Fix |
|---|---|
| A gateway detached once it had *heard* the device after the RST. That says nothing about the other direction: in one trace the RST arrived 10 s after the detachment, when no successor would have repeated it | The evidence is now the client's own RST, in answer to a probe. Without it the record stays for 15 minutes |
| A RST without an ACK number is ignored in SYN-SENT. The next SYN was then "refused", without an event | The SYN-ACK is repeated before the RST |
| A SYN that was committed after its refusal was detached at once, although its RST had usually been withheld | It keeps its record as `IsRefused`, and the owner delivers the RST |
| A fenced gateway dropped the SYNs that it held, and the transmit gate dropped refusals | A refusal waits for the gate. A fenced gateway passes the SYN, or its stream, to the owner |
| Two gateways without a claim served one connection. The slower one found bytes released, and only the gate stopped its RST | Such a connection is attached again at the claim |

Reading the code found three more ways to lose a RST: a connection that became forbidden, or reached the idle timeout, while it had no edge; and a full TIME-WAIT table.

The guess that every repeat of a SYN had met a fault was half right. In the trace that was read, all five rounds up to 63 s reached a running gateway, which withheld
the RST three times and was fenced twice. Clients failed in groups because connections that start together repeat together.

The same 20 seeds, with 132,177 connections, on virtual machines with 2 cores a run. Each row includes those above it. Up to 3 runs in a row were saturated.

| Change | Waited over 10 s | Over 20 s | Over 40 s | Longest wait | Runs with a violation |
|---|---|---|---|---|---|
| None | 1,752 | 319 | 45 | 15 never answered | 4 |
| Confirmed RSTs, `IsRefused`, and a fenced gateway still commits | 1,425 | 140 | 1 | 63 s | 0 |
| Refusals wait for the gate; SYNs are forwarded | 1,135 | 35 | 0 | 37 s | 0 |
| Attachment at the claim, with separate fixes of WireGuard sessions | 780 | 19 | 0 | 33 s | 1, below |
| `connect` repeats a SYN every 2 s, which a kernel's TCP does not | 772 | 0 | 0 | 19 s | 0 |

Sending the RST at once exposed an older bug, in 1 of 75 runs. A former owner that regained quorum could learn that its next bytes were released before it learned of its fence,
and reset its successor's download. The wait before the RST had hidden that. A failed read is now followed by a commit that checks the fence.

A normal connection costs no more commits than before, and a reset one detaches after a round trip instead of 1 s or more. A late refusal costs two more.

The final code ran on new seeds, with 4 cores a run and its data in memory. No run had a violation or was saturated.

| Workload | Runs | Longest wait for a SYN's answer |
|---|---|---|
| `download-quorum-loss` | 64 | 19 s |
| The dense variant, without the repeat every 2 s | 16 | 38 s |
| `download-expiry`, `download-failover`, `idle-takeover` | 5, 6, 5 | 0.9 s |

An admission refusal has no record. If its RST is lost, or its gateway is killed, only the next SYN is answered. In 20 dense runs before the last fix, that once took 65 s without the repeat every 2 s.

Not built:

- Detaching at once, with a separate record of the pending RST. It costs a second commit. Its gain is for a client that is offline, or whose firewall
  drops the probe: if only the reply was cut, the payload's RST now waits up to 15 minutes.
- A short timeout for an unanswered SYN-ACK. In the one violation, a delayed SYN was accepted after another gateway had refused it, and reached the owner
  10 s later, when the client had gone. The owner is now told at once, but the empty stream of a client that has gone still lasts 15 minutes. A successor cannot tell
  it from a connection whose first bytes met the same outage, which a short timeout would reset.

## Barriers

Each lookup of a device's connections committed an entry in every shard. Lookups that arrive while a barrier is in flight now share the
next one, so 700 at once cost two entries (`TestReadsShareOnlyABarrierProposedAfterThem`).

## Review: RACK off in the netstack test peer

The [change](tcp-termination.md) altered no assertion, and the Linux peer runs the same scenarios with its own RACK. Six planted bugs failed
the same number of the nine netstack scenarios with RACK on and off, and each failed some test of the package:

| Planted bug | Failed scenarios |
|---|---|
| ACK before the commit | 9 |
| Window beyond the credit | 8 |
| No duplicate ACKs | 3 |
| No window updates; SACK blocks too long; RACK on in our sender | 0; scripted tests catch each |

Without a planted bug, 13 of 40 seeds timed out with RACK on and none with it off. In all of them the peer's sending was what stalled, with
credit left. In the trace that was read, we acknowledged each segment within 5 ms with an open window, and the peer waited over 2 s after every
second one. So the test is as strict toward our code. It no longer shows that a third-party client on gVisor's defaults can be that slow after a failover.
