# Faults at the edge

## A rebuilt connection was reset

`TestConnectionSurvivesRestartsOfBothEdges` failed in 19 of 160 runs on two shared cores. A new edge starts reading at the committed
delivery offset, but the peer usually has more. Its first ACK says so, the edge commits that, and custody frees bytes that the edge has yet
to read. The read failed, and the edge reset the connection. It now skips to the peer's ACK: 0 of 160. It does not skip to the committed
offset, because an API call can raise that without the peer having the bytes. Test: `TestRebuildSkipsBytesThatThePeersACKReleased`.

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
real, though: a RST was sent once, and a client that only waits for a reply would hang if it was lost. It is now repeated for a minute.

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
