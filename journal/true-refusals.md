# Refused connections and datagrams

**Problem.** A gateway refuses after 5 s without a leader, but its call may be in a paused leader's socket, and commit later. The payload then got the datagram, or an empty connection.

**Connections.** A stream is tentative, and off the link, until its first byte or a second commit from a gateway that did not refuse it. Only a
protocol in which the server sends first waits for it.

At first that commit ran beside the SYN-ACK, because a lost ACK would let a later connection overtake. On loopback that passed. With 25 ms to the engineers, `quorum-loss` had 13 refused connections
that reached a payload: a repeat of the SYN crossed the RST, or waited in a paused gateway. Only the client knows that it was not refused, so the edge now confirms at its ACK.
To keep the order, that ACK also confirmed the device's earlier handshakes, which left 1 of the 13: the RST of the earlier one was just behind. They now get 200 ms to be answered.

**Datagrams.** A second commit for each would double their latency, and was not built. A datagram that was never sent to a leader is refused. Any other gets `outcome_unknown`.
With two gateways paused, both of two such datagrams were in fact delivered afterwards, and neither refused connection was.

A datagram's call that was repeated after a leader change logged its refusal twice, in several runs. The event is now part of the deciding command. The first fix guessed the reason
for the repeat's reply, which the simulator caught; the sender's mark now keeps it. Six further runs had no violation.

## An event needs a refused sender

**Invariant.** A `refused` event counts only traffic that a sender offered, and that was stopped. Three mechanisms guessed instead.

**A SYN without quorum.** An isolated gateway refused after 5 s, although the device had long moved, and its next owner had accepted the repeated SYN.

| Option | Verdict |
|---|---|
| Give the event the SYN's key, and let custody drop it at the commit | The isolated gateway lists it before that. Finished TCP streams are archived after 10 s, and their keys have no index |
| Refuse only while the transmit gate is open | The gate stays open for 8 s after the device was last heard, in which a floating address can move |
| `outcome_unknown` | True, but a plain loss of quorum would then have no `refused` event for its RSTs |
| **Refuse only within 0.75 s of a repeat of that SYN** | A client that repeats its SYN here has no connection elsewhere. Nothing is stored |

Linux repeats at 5 and 7 s, or at 7 s in older versions, so the RST came after 5.26 s, against 5.0. A SYN that first arrives late in its backoff waits for its next repeat.

**A pause.** The edge reported a zero window for overload like a refused SYN. An event for each stream would have been 32,000 in one `overload` run, against 240.
Pauses now have a stored reason of their own, which the API shows as `is_pause`. Four of an engineer's in each commit name their stream.
The first bound, four for each sender and port, was none in the full scenario: its 2,700 such pairs gave 344,000 events. It now has about 40,000.
The benchmark's checker no longer lets pauses stand in for the events of refused SYNs.

**A receiver.** A payload's stream with a short lifetime got `refused` with `contact_volume`. The recorder and the expiry were coincidences: the stream was connected in a gap,
so the *reply* had no credit, and every zero window counted. Linux's window probe cannot be told from a keepalive. Exempting the first bytes from the contact volume would have left `queue_full`.
A dialled host now gets 128 bytes of window that custody has not granted. Bytes in it stay unacknowledged until there is credit, and cause the event. Its FIN passes too, which a zero window had blocked.

**The inbox.** Its address passed the isolation rule for datagrams too, which crossed the link and expired. A payload sends one by itself: the ICMP error for a late answer to a time query. The spacecraft now forbids them.

## The last ACK and a former owner's SYN

A device that closed first acknowledged the last bytes from TIME-WAIT. If that ACK was lost, and a former owner's SYN ended the state, the stream stayed `abandoned`. The first attempt to reproduce it failed,
because the FIN of a stream of under 8 bytes is already withheld, against SYN cookies. With 100 bytes it failed every time.
A stock TCP cannot be told to ignore that SYN, and a new port for each owner would not cover the payload's next stream from the old one. So a dialled device gets its FIN only once it has acknowledged every byte, at the cost of one round trip.

## What a model tester found

The tester ran three gateways of 1, 4 or 8 processors, with up to 39 devices of three customers on kernel TCP, forwards and the API, below and above capacity, also with the race detector.
Gateways were killed, stopped, paused, partitioned, drained and wiped, while devices changed gateway, port and address, and a grant was removed.
No acknowledged byte was lost or repeated, no datagram arrived twice or after its refusal, and the light customer was never refused as `overloaded`. These were wrong:

| Find | Invariant | Change |
|---|---|---|
| An abort got 507, so a refused upload stayed open | Ending work never waits for the limiter | Only an upload is admitted, not each attachment that may write |
| A job's repeated request got 507, and the job was installed. `CreateJob` allowed for that, but retries and deletions did not | A refusal covers only its own attempt | The client reports `outcome_unknown` for any refused repeat of a change in doubt |
| SIGTERM gave 14 live uploads the event `client_disconnected` | An event is true | Only a healthy gateway abandons an upload |
| A wiped gateway took about 5,000 events of refused SYNs with it. Five kills lost none | | Stated as a limit: each client had its RST |
| A rebuilt connection on a full queue resumed 11 s after its window had reopened | Only the queue delays a sender | The edge keeps the last retransmission, and acknowledges it once it is saved |

The last is Linux's timer. Its retransmissions into a window that has shrunk back off, and a window update sends none, probably because one is still in flight.
In the captures, the ICMP errors of a rebuild did not end that backoff. After a closed window of 30 s, the client resumed in 20.3 s before the change, and in 0.1 s with it. After one of 55 s or more it resumed at once even before, for a reason that was not found.
The stall remains if the gateway that kept the retransmission fails too, which is [a limit](bugs/backoff-1.md).
