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

## Bytes wait in the client

A log of the limiter in each second showed a cycle of 2 s. The window grew, and all paused connections resumed. Their next writes waited, and were retransmitted up to three times. The reader fell behind, the window closed,
and 10,000 connections got a zero window in a second. A cycle cost a connection several times the packets of a served write, so a refusal was dearer than the service.

Once a customer has been refused, each ACK to it now carries a zero window, and the limiter reopens one window for each commit. Nothing is unacknowledged while a connection waits, and admission sets the rate of the input.
Reopenings come last in their customer's queue, so a new SYN is refused while the oldest is overdue. Blob chunks and the attempts of jobs wait in the same queue: a refusal halfway would make a registry client discard its upload.

All runs were on a machine that others loaded, and whose speed varied by half between runs. Each row is one run, and differences below a third mean little. *Late* means that the runner's own timers were late, so the run is invalid.
Cells give the goodput against the peak, and the longest wait for an answer. The first five rows are `--base-write-rate 50000 --writes-per-second 2`, and the next five the default scenario.

| Build | One down | Returning | Recovery | Run |
|---|---|---|---|---|
| Before, with 344,000 events | 0.50; 3.1 s | 0.58; 3.2 s | 18 s | Valid |
| Events committed up to 8 s apart: 42,000 | 0.58; 1.9 s | 0.61; 1.9 s | 12 s | Late |
| Windows close with their ACKs | 0.43; 5.0 s | 0.51; 5.0 s | Never | Late; other programs took 40 % of the cores from the kill on |
| Answers to probes back off | 0.68; 1.0 s | 0.72; 1.0 s | 14 s | Late |
| Balancing 3 s after the last refusal, not 10 s | 0.82; 3.8 s | 0.77; 1.0 s | 12 s | Late |
| Events committed up to 8 s apart | 0.60; 2.3 s | 0.86; 1.3 s | 14 s | Late |
| Windows close with their ACKs | 0.91; 1.8 s | 0.92; 0.8 s | 5 s | Late; shared cores, so a low peak |
| Answers to probes back off | 1.00; 1.3 s | 0.96; 0.5 s | 1 s | The same |
| Balancing after 3 s | 0.85; 1.3 s | 0.81; 0.9 s | 11 s | Late |
| The same | 0.77; 0.7 s | 0.90; 0.6 s | 15 s | Valid |
| Closed windows, at a base rate of 16,000 and 2 writes a second | 0.94; 1.3 s | 0.95; 0.6 s | 1 s | Valid; shared cores |

The first row and the three with earlier balancing wrote to a disk, and the others to memory.

- **Events were a seventh of the CPU time.** One costs about 100 µs to save, commit, index and list, which is more than the write that it refuses.
- **A starved reader spent two thirds of its time answering.** In the third row it stayed behind its socket for 19 s, since it repeated a zero window for every stale probe.
- **A RST could outlive its event,** which was saved afterwards, in back-to-back writes that took 8 % of a core. Refused SYNs now share one write in 0.1 s, and their RSTs follow it.

## A slow disk was taken for a lack of CPU time

**Invariant.** The reason `overloaded` is given, and a pause with it lasts, only while some gateway lacks CPU time.
A run on a shared disk had 17,411 wrongful refusals. Its history was not kept, so the scenario was repeated on tmpfs, with each `fsync` delayed until the next full second.

- **Bursts.** All work that has waited for a write runs at once. Three busy ticks saturated all gateways for 1.3 s, and the slow commits had filled the queues. One tick at 87 % caused 6,900 refusals, in two seconds in which no core was above 56 %.
  A gateway now notes a write of 0.2 s during which its processor had idle time. For the next 3 s it counts only a load that lasts about a second. It still reports its lateness.
- **Pauses outlasted the saturation.** Overdue requests are admitted without room once nothing is saturated, but paused ones waited for room, which those then took. They are now admitted too.

The halved target was not the cause: it sets the window's size, and a refusal needs saturation at any size.
A second signal for all disks was rejected, because it would delay the answer to a real overload. So was a slow write beside a low *mean* load, which the first long turn of a real overload also gives.

From 18 to 45 s, the limiters refused in 13 of the seconds before the change, and in none after it. Each is one run, on cores that other programs used too.
Such a disk then became the limit, probably because a write of the log holds at most 2 MiB. From 36 s on, light customers too were paused with `slow_commit`. That reason is true, but the checker knows no slow disk, and reports those pauses.
The short scenario, with delays of up to 2 s, saturated no gateway and refused nothing. Its drain had not ended after 2 minutes.
A gateway sees only its own disk, so its bursts still count if only the other replicas' disks are slow.

## A burst was taken for a lack of CPU time

**Problem.** Three gateways of 8 cores [refused 488,000 times beside 2 to 3.4 idle cores](bugs/0.4-scale-2.md). A gateway was saturated if any of 13 resources was 85 % busy in a mean of about two ticks.
A loop counts as busy while it waits for a processor, so a collection or a burst of downloads set that on every loop at once, and one gateway's report held on all others for 1.3 s.
The limit then shrank toward a commit delay of 0.1 s, which the write ticks (up to 0.09 s) and the bursts themselves put out of reach. A log of each tick showed limits of 700 to 1,000 small writes at delays of 0.2 to 0.9 s.
The idle time that this left never ended the saturation, because the next burst renewed it. Listings lengthened the measured delay too.

| Option | Verdict |
|---|---|
| Count only a loop's CPU time, not its waits | Not built. A gateway whose processors other programs take would never refuse, and would go silent |
| Also require that the machine is busy, by `/proc/stat` | Not built. It is one more signal, and a single full loop on a large machine must be answered too |
| Enter at 95 %, and stay from 85 % | Not built. In a trace of ten fleets the main loop was running or runnable for 97 % of a second, so it could stay above 85 % at any limit |
| **Judge each resource over the whole second that a request may wait, and a loop at 95 %** | Chosen. A limit that is too small leaves idle time, which ends the saturation, and so the limit grows again |

That is the rule which the section above applied only after a slow write. So the detector of slow disks went, and so did the downloads' own filter: three signals became one.
I had rejected it because it delays the answer to a real overload. But a request waits for up to a second before its refusal anyway: in the overload scenario the longest wait stayed at 1.5 s.
The lateness that extends the liveness timeouts still follows the short mean, since it must precede an election.

### The window between bursts

With a busy loop beside each gateway, the new signal flapped. The window stayed at its minimum while the saturation was remembered, and the whole backlog was then admitted at once, which took the commit delay past 1 s.
The window now grows by 8 % in each tick without saturation, that memory is 2 s, and the target is 0.2 s, because a small write waits up to 0.09 s for its tick at any window. The three were not timed apart.

| `generate overload`, shortened; one run in each cell | Before | After |
|---|---|---|
| Half a core each, twice what that serves: longest wait for an answer; refused SYNs | 2.8 s; 215 | 1.7 s; 0 |
| Goodput against the peak there, with a gateway killed; while it returns | 0.75; 0.96 | 0.97; 0.77 |
| One core each, at 1.4 times: longest wait | 1.4 s | 1.4 s and 1.3 s |
| Goodput there, with a gateway killed; while it returns | 0.97; 0.95 | 1.0; 0.79, and 0.99; 0.94 |

### The main loop is always busy

I had guessed that 95 % would separate a full loop from a busy one. Ten fleets on six gateways refuted that for the main loop. It was 60 to 88 % busy in second 2, at a twentieth of the load, and 85 to 99 % from then on,
while the data loops were at 30 to 60 %. It alone caused 96 % of the saturated samples. It used 0.45 cores, and a trace showed it scheduled 3,800 times a second: its batches shrink until they fill its time.
Admitting fewer writes does not relieve it either, since it works for each entry and not for each write. The windows fell to about 1,000, and a fifth of each machine was idle.
So the main loop counts as behind only if ten ticks in a row are 50 ms late. That is the length of its turns, which was 3 to 29 ms in the mean of that run, by the number of ticks in its logs.

With ten fleets, one load machine's history then had no refusal for overload in the first 70 s, where the previous run's had begun in second 10. After a fault they returned, with [uneven devices](device-balance.md).

### After a burst

With ten fleets on six gateways, a kill saturated one gateway or another for 2 s. Refusals went on for 1.6 s more, with all loops half idle. The window had shrunk to 1,500, while 800 customers held 10,000 to 13,000 through their minimum and the light customers' factor.
So the heaviest had no room until the window had regrown past that. In the limiter's model with 800 uneven customers:

| In a tick without saturation | Refusals after a burst of 2 s | Longest answer at 6 times the capacity, if the signal flaps |
|---|---|---|
| The window grows by 8 % (before) | 11,400 | 1.2 s |
| It grows toward the work in flight (`91474017f`, replaced) | 6,500 | 3.5 s |
| It jumps to the work in flight | 4,500 | 8.2 s |
| **The work in flight may grow by 16 %, for that tick only, below a commit delay of 0.75 s** | 6,300 | 1.5 s |

The two in the middle ratchet: light customers fill three times the window, which then becomes the window.

## At twice the capacity, under a memory cap

This is `generate overload --base-write-rate 17000 --writes-per-second 2`, with its times scaled by 0.7. Each gateway shared one core with a busy loop, and had a cgroup of 2,176 MiB, which is the documented 64 KiB for each stream.
They served 34,000 of 68,000 writes a second. Both runs were drained and valid.

| Figure | Two runs | Target |
|---|---|---|
| Longest wait for an answer, outside the 10 s after the kill and the restart | 1.81 s, 1.96 s | 2 s |
| Longest halt at the fault, which includes zero windows | 5.9 s, 5.5 s | |
| Goodput against the peak, with a gateway killed; while it returns | 1.0, 1.0; 0.97, 1.0 | 0.85 |
| Peak RSS, with a memory limit of 1,088 MiB | 1,052 MiB, 1,056 MiB | The limit |
| Time until latency is normal | 2 s, 8 s | 10 s |
| Command p99 of the light customers in the worst phase | 2.5 s, 3.9 s | |

The last row is the price of the larger window. With one core each it was 1.3 s before that change, and 1.9 and 2.6 s after it. Earlier, shorter runs had only 0.72 to 0.79 of the peak while a gateway returned, in three of six.

## The checker excused a failover's silence

It left out 10 s at each end of a gateway fault, and allowed 10 s more, so a writer could be silent for 20 s. The bound is now the documented 8 s and 0.5 s for the path, and only a lost majority, a full disk or an outage of the clients' path suspends it.
Fifteen short scenarios kept it at a load average of 100 to 250. At 400, with the runner itself starved, seven of thirteen broke this or an older rule.
An `unconfirmed` event also counted as a cut, which [hid a reset reply](bugs/0.4-tunnels2-1.md). It now does so only if the outcome is not `delivered`.

## Left

- Waits above 2 s without a fault coincide with the heap's growth and its collection. A gateway then has 30,000 page faults a second, and commits fall to a third for 2 to 3 s.
- Goodput with a gateway down is lost in the first 4 to 8 s, in which its connections are rebuilt, and are silent. A returning gateway stops it for another 2 to 4 s, probably for the snapshots.
- A returning gateway gets no shard while the overload lasts, since it does not stay caught up for 10 s. The handover of each shard then delays commands by up to 0.8 s, which is the slow recovery; the queues are empty after 3 s.
- In one run, the writes to one shard had no ACK for 4.8 s, 9 s after the kill. The cause was not found.
- A stall of the gateway or the client for a second makes `connect` change gateway. After one of 1.5 s, 80 moves followed, and waits of 8 s.
- The CPU time of downloads and of computing differences is not attributed to their customers, so it is the heavy writers who are refused.

## Replayed initiations

Gateways share one WireGuard key, so each answered a recorded initiation once. A device's greatest timestamp now travels with its shared sessions. The latest initiation is still answered for 2 s, because a client sends one to several gateways.
A recorded timestamp is at most a minute ahead of cluster time. Otherwise one boot with a wrong clock would lock a device out for good, since no restart clears what all gateways share.

## Memory

Under a fixed limit of 400 MiB the collector took 34 % of an overloaded gateway; with half of the machine's memory it takes 4 to 5 %. The price is resident memory, which is now up to five times the live heap:
1.9 GB against 0.5 GB with 20,000 writing streams on a machine that has it to spare.

The live heap is about 7 kB for each writing stream, and 14 kB after a failover. The default stream limit allows 32 KiB of the memory limit for each, because a cluster can hold twice its limit.
