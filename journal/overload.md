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

## The bottleneck moved to the socket

Once the edge ran on a loop and a write cost 85 µs, the reader became the limit. The workload from here on is `overload --base-write-rate 50000 --writes-per-second 2`, on three gateways of one core.
Each row is one run on a busy machine, and includes the other changes of that hour, so differences of a quarter mean little. Cells give saved writes a second, in thousands, and the longest wait for an answer.

| Build | 2 times | 4 times | One down |
|---|---|---|---|
| The reader hands each device's packets to the loop, and waits | 74; 5.8 s | 79; 8.5 s | 68; 5.0 s |
| One handover for each batch, run on the reader; its backlog counts as commit delay | 95; 2.5 s | 112; 3.1 s | 78; 5.0 s |
| Payload reads in 16 jobs; the wait is shortened by the other delays | 85; 1.8 s | 97; 2.5 s | 64; 4.9 s |
| No round-trip sample across a zero window; the window closes at a backlog of 1 s | 86; 2.4 s | 83; 3.5 s | 85; 5.0 s |
| A backlogged reader only reads (two runs) | 95; 1.6 s and 87; 2.0 s | 147; 2.4 s and 112; 2.9 s | 105; 2.7 s and 103; 2.8 s |
| The same, answering a paused client's probes only every 10 s (not kept) | 99; 1.3 s | 150; 2.8 s | 104; 2.4 s |
| A recent backlog counts toward the wait; the window closes at 0.5 s | 84; 1.8 s | 107; 2.0 s | 76; 3.1 s |

A wait of 5.0 s is the whole of the window that the checker scores. The last row trades goodput with a gateway down for the bound without a fault; one run cannot show by how much.

- **Go has no priorities.** A goroutine that blocks waits for all others, about 30 ms on a saturated core. A reader that blocked for each device read a few hundred packets a second.
- **Goroutine storms broke liveness.** A new leader's merges and a returning gateway's snapshots started a goroutine for each payload. The main loop ran 0.51 s late, and a healthy gateway lost all its devices. With bounded, shared reads it ran at most 0.14 s late.
- **A pause poisoned the client.** It took a zero window of 5 s for the path's round trip, and then paced one packet in 5 s. The first guess, an inflated retransmission timeout, was wrong: that is capped at 2 to 4 s.
- **A gateway that cannot read has nothing to refuse.** With a ninth of a core and 4,000 kernel connections each, the limiter's queue was empty while the socket overflowed. Closing the window makes the clients back off.

  | 8,000 connections, 648,000 writes in 40 s | Saved | Longest wait for an ACK or a zero window |
  |---|---|---|
  | Before the limiter (waits for an ACK only) | 514,000 | 14 s |
  | The limiter, with its smallest window | 498,000 | 31 s |
  | With the window closed | 588,000 | 2.0 s |

- **A refusal of 5 µs is too dear for a flood.** At 200,000 datagrams a second on half a core, another customer's commands took 2.4 to 8 s before the limiter, and up to 30 s with it. Refusing in bulk gave 0.35 to 0.83 s, and refusing at once behind a backlogged socket 0.27 to 0.37 s.
- **Starved gateways need longer timeouts.** `open-streams --scale 10`, with the runner, on four cores that other programs used too, had 767 elections in the drain's first minute before the limiter, 365 with it, and none once the timeouts followed the measured lateness. On eight idle cores no build had any.
  Only a gateway that was saturated in the previous tick reports lateness, so a paused one lengthens no later failover.

## Left

- The backlog peaks during each garbage collection, which takes about a second of one core at 400 MiB of live heap. That is most of the waits above 2 s, and probably of the slow commands up to 16 s after the load has fallen; the queues were empty after 2 s.
- A connection is silent until it is rebuilt. At 4 times capacity that took up to 7 s for the heavy customers and 3 s for the light ones.
- A returning gateway stays without clients for as long as the overload lasts, because load moves no device.
- Jobs, blob uploads and retries do not pass the limiter. The CPU time of downloads is not attributed to their customers, so it is the heavy writers who are refused.

## Replayed initiations

Gateways share one WireGuard key, so each answered a recorded initiation once. A device's greatest timestamp now travels with its shared sessions. The latest initiation is still answered for 2 s, because a client sends one to several gateways.
A recorded timestamp is at most a minute ahead of cluster time. Otherwise one boot with a wrong clock would lock a device out for good, since no restart clears what all gateways share.

## Memory

Under a fixed limit of 400 MiB the collector took 34 % of an overloaded gateway; with half of the machine's memory it takes 4 to 5 %. The price is resident memory, which is now up to five times the live heap:
1.9 GB against 0.5 GB with 20,000 writing streams on a machine that has it to spare.

The live heap is about 7 kB for each writing stream, and 14 kB after a failover. The default stream limit allows 32 KiB of the memory limit for each, because a cluster can hold twice its limit.
