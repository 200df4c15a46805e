# The slowest downlink passes, and the cost of a bulk byte

**Problem.** Ten fleets on six gateways had a downlink yield of 0.54, and under 0.15 for 50 s after a fault, while the gateways had idle cores. On ten gateways a tenth of the passes were below 0.9. Nobody had traced one.

**Method.** Temporary log lines gave each station's rate, backlog and paths every second, each direct buffer's bytes by the step that they waited for, and each connection's congestion state.
Local runs had the first ten passes of `field`, for 45 to 80 s. Each figure is one run unless listed. Ten short passes yield 0.95 on idle gateways, because four have slow backhauls, whose start and headers cost 0.06 to 0.13.

## What did not reproduce it

| Ten passes | Yield |
|---|---|
| Three idle gateways | 0.950 |
| The three on one core, all of it used | 0.946 |
| Each stopped for a third of the time, 60 ms on average | 0.927 |
| Six, of which one is killed, one paused and one cut off | 0.954 |
| The three on half a core, which is too little | 0.70 |

So the first guesses were wrong: the faults, stolen time, and a congestion window that follows the shortest round trip. Three gateways also hide the cause, because each has a replica of every shard.

## A stream that was stored once stayed so

Six gateways that were 200 ms apart reproduced it. That stands for the commit times of a busy cluster. One pass yielded 0.21, with an idle radio.

1. A leader stored a byte unless its ACK was committed within 1 s. That takes about five round trips between gateways, so it blamed the client for the gateways' delay.
2. A stream with stored bytes that are 1 s old is not fetched directly.
3. A gateway without a replica read one extent of 256 KiB in each round trip. That is 7 MB/s at 30 ms, so even there a client barely caught up with a radio of 6 MB/s, and at 500 ms it is a twelfth.

| One download of 6 MB/s in virtual time: yield (stored MB) | Before | "Read stored bytes from a leader in larger pieces" | And "Continue a read of stored bytes with the buffered ones" |
|---|---|---|---|
| Gateways 15 ms apart, and the client stalls for 4 of 28 s | 0.92 (129) | 0.98 (34) | Not run |
| 60 ms, the same | 0.57, 0.66 | 0.83 | 0.86 |
| 120 ms, the same | 0.32, 0.74 | 0.72 | 0.82 |
| 250 ms, without a stall | 0.07 | 0.88 | 0.94 |

On real processes, the ten passes at 200 ms went from **0.771 (worst 0.21) to 0.947 (0.87)**.
The first commit also lengthens the leader's timeouts by the gateways' delay; its two parts were not measured apart. The second was needed because a reader at the end of the stored bytes got only what had been committed since its last read.
Not built: several reads at once. Above 300 ms, 2 MiB for each round trip still limits a client that is catching up.

## Other causes

| Cause | Evidence | Change |
|---|---|---|
| A station compared its backhaul with the rate of a radio that had no lock yet, which is 0. So it split a slow backhaul between gateways | At full size, a geostationary pass lost up to 88 % on three connections, and stayed at a quarter of its rate for a minute | It takes the planned rate until lock. In virtual time, 9 of 17 MB were direct after a handover, and now none |
| One late sample ended a probe for more rate, so jitter left a long path 6 % of growth in 5 s | That pass took 90 s to reach its rate again, without a queue. In virtual time, with 25 ms of jitter, a sender that started at 0.2 of the path had 0.30 to 0.36 after 36 s | After a round with jitter, all samples of a quarter of the round trip must be late: 0.84 to 0.98 after 15 s. Applied to every probe, that took Cubic's share behind a shallow buffer |
| The 80 MiB for direct downloads held 0.4 s of a gateway's 200 MB/s | Messages took 300 to 500 MB of most heaps, which is more than that budget and its overdraft | A 24th of the memory limit. The next run used up to 400 MB. Its own gain was not measured |
| A saturated gateway withheld credit once a segment was 1 s late, which stops the whole pass for one slow connection | 2 % of the subscriptions at full size, mostly behind a connection whose window had shrunk for 5 to 10 s | 3 s, which the holder still covers. One of two clients slowed for 6 s: 0.95 to 0.98; for 12 s: 0.72 to 0.79 |
| A path to a client's gateway that fell below 90 % of the radio's rate sent the whole pass through its leader for a minute | At full size, one path was at 75 % for a few seconds, after its sender had backed off. Such minutes yielded a third to two thirds, because a busy leader's path is slow | 6 s times the ratio of the rates, so 8 s there. Shown only in virtual time |

With only the third of these and that hour's savings of CPU time, the run at full size yielded 0.85.

## CPU time

At full size, the transport was 12 % of the gateways' time and the opening of segments 2 %, of which system calls and ciphers were about half.

| Change | Its own gain |
|---|---|
| "Reuse the messages that carry downlink segments" | `BenchmarkAssembleDeliveries`, which includes a decryption: 990 to 1,080 ns a packet, then 580 to 940. With the prefetch of the destination, 450 to 680. At full size, assembling messages fell from 2.3 to 1.6 % of the time, at about 1.5 times the bytes |
| "Reuse a segment as soon as the edge has marked it delivered" | The first version also waited for the edge's next read, and so still allocated 11 of about 25 GB at full size. Now that is 0.4 GB, and live messages fell from about 400 to 76 MB on the one gateway that was read |
| "Prefetch the bytes of a node packet during the previous one's encryption" | Copying and sealing a cold packet: 770 to 820 ns, then 640 to 690, in three of four pairs on a busy machine. The fourth was slower |
| "Do not clear a message before it is received" | A message that is not reused, in the same benchmark: 900 to 1,270 ns, then 670 to 1,200. Each of five pairs on a busy machine was faster, by 13 % in the mean |
| "Run a poller's overflowing tasks in batches" | `BenchmarkWakeupOfManyTasks`: 7.2 to 8.2 µs of CPU time for each task, then 3.8 to 5.0. The last of 100 tasks finishes 0.5 ms later |

Earlier entries rejected the reuse of messages, because one early release sends a customer another's bytes. Here a message that nobody releases goes to the collector, so only the two common paths release: the leader's join, and the client's ACK. Tests overwrite each released message.

None of this shows on three lightly loaded gateways with ten passes over loopback. Before and after all of that day's work on speed, with one run each, a download took 7.7 and 7.5 s/GB, a stored one 16.1 and 15.5, and an upload 26.7 and 27.6. The targets of 4, 6 and 12 are missed.

## What stands in the way

- **The mean at full size is 0.89, not 0.94,** in 165 s with one gateway killed, and before the last change of the table of other causes. The median pass with a fast backhaul has 0.97.
  The seven worst were on one load machine, of which the host took 5 cores; the others have 0.91. Two slow passes of another machine went through their leader, and their clients got 2 MiB every 1.5 to 6 s.
  So a read between those gateways took that long. Whether it waited for their path, which the test network was dropping packets on, or for the read window, was not traced.
- **Two passes of AES-GCM** are 5 % of the time at full size, and sealing 1.6 %. Go's implementation does not use the processor's 512-bit instructions.
  Leaving sealed segments unauthenticated on the backhaul would let anyone on the path make a gateway discard them at their recorder.
- **The kernel's UDP path** is 4.5 %.
- **Messages for each pass** are 37 deliveries, 20 requests and 60 others a second, and 190 wakeups of its sockets. Their CBOR is under 0.8 %, so new encodings were not worth a protocol version.
- **A connection counts the delay of a busy edge as a queue,** and then a random loss as congestion. 3 % of the sampled connections were limited by that window. The node transport avoids this with the kernel's arrival times, which the tunnel does not read.
