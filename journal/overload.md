# Answering overload

**Problem.** Past its knee a gateway went silent. On three gateways of one core, 70,000 writes a second left clients without an ACK or a refusal for 46 s, with 49,345 violations of P3,
and goodput fell to between 0.3 and 0.6 of its peak. Admission counted bytes and streams, never delay. The edge's input queue had no deadline, its own worker sent the zero windows, and the next ACK reopened them.
Loops then ran 0.4 s late, so gateways took over each other's devices, which added load.

**Invariant.** The work between admission and commit is bounded in time. Every queue below the edge then is too, whatever its design, and no loop's turn can grow with the offered load.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Refuse all SYNs for 2 s once the mean append delay is high | 49,345 violations fell to 8, but it admitted half of what the gateways could serve, and refused every customer |
| A deadline in each queue: input, calls, leader, Raft | What a leader drops has already cost most of its CPU time, and its outcome is unknown to the client |
| A rate, adapted to the loops' delay | It is open loop between updates. A killed gateway removes a third of the capacity at once |
| **A window of work in flight, adapted to the commit delay** | Commits clock the admissions, so a loss of capacity takes effect in one commit. It needs nothing from the layers below the edge |

## Decisions

- **Bytes wait in their TCP connection,** not as packets before it. TCP already merges them and drops retransmissions, the ACKs of downloads never queue, and the input queue and its workers could go.
  A connection that has waited saves several writes in one append, so goodput in bytes rises under overload.
- **Shares are a dynamic threshold:** a customer may have as much in flight as the window has free. That is max-min without a scheduler, and it holds from the first packet of a burst.
  Customers below half of the heaviest see three times the window, so that they are not refused while a failover holds up all commits.
- **Delay alone is not overload.** An election, a slow disk or a distant replica also delay commits, and a smaller window then only loses throughput. So the window shrinks, and traffic is refused,
  only while some gateway is saturated. A saturated gateway tells the others, because the bottleneck may be a leader without clients. A charge expires after 1.5 to 3 s, so a leaderless shard cannot fill the window.
- **The update rule has an additive term,** as in FAST TCP. With a purely multiplicative one, the gateway that saw the highest delay would end with no window.
- **Rebuilds pass the limiter too.** A takeover is otherwise tens of thousands of goroutines and commits at once.
- **A refused SYN is remembered for half a second.** `passvpn connect` repeats a SYN every 0.2 s, so a copy usually crosses the RST, and would open an empty stream.

**A wrong guess.** The first signal of saturation was the busy time of the loops alone. On a saturated core they were busy for only 0.5 to 0.9 of the time, because the socket reader and the collector took the rest.
The signal flapped, and the window grew to 10,000 in the gaps. The process's CPU time is now a second signal. The loops' signal stays, for a single hot loop and for processors that other programs take.

## Memory

Under a fixed limit of 400 MiB the collector took 34 % of an overloaded gateway; with half of the machine's memory it takes 4 to 5 %. The price is resident memory, which is now up to five times the live heap:
1.9 GB against 0.5 GB with 20,000 writing streams on a machine that has it to spare.
