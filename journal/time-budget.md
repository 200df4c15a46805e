# Where the time goes

**Question.** At ten fleets on 16 gateways, how far is each phase from what the hardware allows, what do the machines do meanwhile, and why are the last ones last?
One machine cannot offer that load. The run repeats seed 9314, whose uploads [stalled before any fault](scaling.md#ten-fleets-after-write-ticks), with a sampler on every machine and profiles on two gateways.

## Method

Every machine is virtual, with 8 cores: 16 gateways and 26 load machines, each with its share of the stations, spacecraft and engineers.
A sampler read `/proc/stat`, `/proc/net/dev`, `/proc/diskstats`, each process's CPU time and each gateway thread's `schedstat` every 2 s. Request times come from the histories.

The contact plan fixes the job's length, so its limits are counted in three ways:

- **Airtime.** The radios' capacity in the scored passes, times 0.987 for framing. The limit is the time in which that rate carries the delivered bytes.
- **CPU.** Floors that add up the measured costs of ciphers, copies, system calls and fsync: 3 s/GB for a download through another gateway, 6 s/GB up, and 8 µs for a small write.
- **Round trips.** A save crosses the engineer's path (40 ms), the path to the leader (30 ms) and that to a follower (30 ms).

## First table (07ae6c57)

| Phase | Limit | Half done | 90 % | Last | Why the last were last |
|---|---|---|---|---|---|
| 25 GB up in 340 passes: a pass's time for its bytes, as a multiple of the limit | 1 (yield 0.987) | 1.005 | 1.007 | 1.015 | No tail |
| 517 GB down in 330 passes, the same | 1 | 1.009 | 1.08 | 1.44 | Not traced pass by pass |
| Drain of each load machine, s | About 55, at the rate of its contacts | 189 | 205 | 234 | More work: after 120 s only a few uplinks are left, at the rate of one contact each |

| Request | Limit | Typical | Slowest 1 % | Slowest | Why |
|---|---|---|---|---|---|
| Connection accepted (212,708), s | 0.10 | 0.22 | 1.1 | 24 | Three quarters of that 1 % are in seconds 20 to 60, when all streams open. The slowest waited for a stalled shard |
| Command saved (14,905), s | 0.10 | 0.16 | 0.60 | 6.7 | Most often seconds 30 to 60 |
| Longest stall of a load machine at a gateway fault, s | 0.5 to detect it | 23 | | 24 | **Waiting for others:** a shard's only other replica was behind |

| Cores of a machine in seconds 0 to 560 | Product | Emulation and load | The machine's tunnels and the rest | Waiting for disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Gateway, mean | 2.8 | 1.0 | 1.4 | 0.1 | 0.1 | 2.4 |
| gateway-1, the slowest | 3.1 | 1.2 | 1.4 | 0.1 | 0.6 | 1.5 |
| Load machine, mean | 1.9 | 1.7 | 0.5 | 0 | 0.3 | 3.3 |

A gateway sends and receives 118 MB/s, and writes 59 MB/s to a disk that is busy a quarter of the time. Its threads wait for a core for 2.3 s in each second, although 2.4 cores are idle: work comes in bursts.

**The gateways take 45 cores, where the floor is 3.8.** Ciphers are 7 % of that, and system calls 16 %. The WireGuard input path takes 34 %, much of it in map lookups and locks for each packet.

So the job is within 3 % of its airtime, typical requests are within 2.2 times their round trips, and CPU is 12 times its floor. The table chose this order:

1. **The tail is a fault, and it breaks a promise.** 786 of 881 P3 violations are at the second and third faults of a quorum, and 91 are uploads to a few shards before any fault.
   gateway-1 had a slower host and half as much traffic again as most. See [follower lag](follower-lag.md).
2. **The machines are busy,** so each packet must cost less, and the emulation must get off the gateways' cores.

## The imaging fleet

**Question.** Do six gateways, one of them down, carry the whole imaging fleet's 5.6 Gbit/s into buckets? A tenth of that fleet fills one machine. The run takes six gateways and ten load machines.

| Build | Into buckets in seconds 30 to 100, Gbit/s | Backhaul utilization | Radio yield of the ten load machines | A running gateway's cores over 170 s |
|---|---|---|---|---|
| 2b1db5a7 | 3.9 | 0.65 to 0.96 | 0.54 to 0.74 | 1.1 to 1.4 |
| 921624b3, with the machines' memory touched beforehand | 5.3 | 0.99 | 0.72 to 0.92 | 0.8 to 1.2 |

Both kept every promise, with gateway-6 dead from second 40 to 140. The backhauls carry about 5.5 Gbit/s of payload, so five gateways suffice, and are idle for two thirds of the time.
The first guess was a budget on the gateways, and it was wrong. Only the passes of 1.6 Gbit/s lost airtime, on the load machines. In the first run a slice gave each process one thread, because it counted the whole fleet's spacecraft.

## After backfill

**Question.** Does [backfill](follower-lag.md) end the stalls of the first table? The run repeats its workload and machines.

It does: 92e8d2b7 had **no violation**. One load machine's radio was late four times at second 517, so 25 of 26 are valid. The emulation had changed too: it is cheaper, and [no longer reorders packets](benchmark-runner.md).

| | Limit | Half, or typical | 90 % | Slowest 1 % | Last |
|---|---|---|---|---|---|
| A pass's time up, as a multiple of the limit | 1 | 1.004 | 1.006 | 1.008 | 1.010 |
| The same down | 1 | 1.004 | 1.06 | 1.08 | 1.09 |
| Drain, s | About 55 | 170 | 211 | | 225 |
| Connection accepted, s | 0.10 | 0.18 | 0.49 | 1.0 | 4.0 |
| Command saved, s | 0.10 | 0.14 | 0.22 | 0.57 | 3.9 |
| Longest stall at a gateway fault, s | 0.5 | 2.9 | 3.2 | | 3.2 |

A gateway's machine computed with 2.9 cores for the product, 0.6 for the emulation and 1.1 for the rest, waited for its disk with 0.15, lost 0.2 to other guests, and had 3.0 idle.
The slowest requests are now nearly all in the first 40 s, when 100,000 streams open.

## Ten gateways

**Question.** Ten gateways need about 7 of their 8 cores for this load. What breaks first there, and are the answers still true? The seed is new.

63330a24 lost no byte on the 25 load machines that finished, and **broke P3 1,023 times** and P5 once. The last one's drain was still progressing at second 860, when the run was stopped.

| Figure | Result |
|---|---|
| Yield up; down (a tenth of the passes were below) | 0.982 (0.980); 0.849 (0.565) |
| Connection accepted; command saved, s (slowest 1 %) | 0.34 (1.8); 0.22 (1.5) |
| A gateway's cores: product; emulation; the rest; disk; stolen; idle | 3.6; 0.7; 1.2; 0.2; 0.4; 2.0 |

- **What broke first was again a fault beside a slow gateway.** The kill at second 325 stalled about 28 spacecraft for 30 s. Most violations are their zero windows, which had no event.
- 44 refusals were wrongful. The answer that a shard gives after 8 s without a commit was `no_quorum`, even with a quorum.
- Downloads were throttled and writes refused while a quarter of each machine was idle.

## Capacity against the number of gateways

**Question.** Do the fixes hold on ten gateways, and does capacity grow with the count? Ten fleets on ten gateways repeat the seed above.
Beside them, two fleets run on three gateways and four on six, which is about the load for each gateway that sixteen carried.

All three ran 2e9af863 at once, on quieter hosts than before, so the gain on ten gateways is not that of the fixes alone. The rows below also have the two later clusters.

| Gateways, fleets | Yield up; down (slowest 1 % of passes) | Save: typical; slowest 1 %, s | Longest stall, s | Cores: product; emulation; the rest; disk; stolen; idle | Violations |
|---|---|---|---|---|---|
| 3, 2 | 0.983; 0.967 (0.898) | 0.13; 0.44 | 5.0 | 2.2; 0.5; 0.8; 0.2; 0.1; 4.1 | None |
| 6, 4 | 0.983; 0.970 (0.908) | 0.13; 0.30 | 2.9 | 2.3; 0.5; 1.2; 0.1; 0.1; 3.9 | None; one of 11 load machines was late |
| 10, 10 | 0.983; 0.960 (0.876) | 0.15; 0.83 | 6.7 | 3.3; 0.6; 1.2; 0.2; 0; 2.5 | 3 of P3: bulk uploads of the first minute had no ACK for 12 to 16 s |
| 12, 10 (04037813, seed 9405) | 0.982; 0.961 (0.875) | 0.15; 0.73 | 5.3 | 3.1; 0.6; 1.2; 0.2; 0.1; 2.7 | 5 of the same kind; four of 26 load machines were late |
| 6, 10 (04037813, seed 9406) | Not scored | | | 5.0; 0.6; 1.2; 0.1; 0.2; 0.9 | Not checked |

**Next question.** Ten gateways broke P3 three times. Are twelve valid, and how far are six from the target? Six run only the first 200 s, without faults.

**Six collapse.** From second 80 to 200 they delivered 92 MB/s down, where ten deliver 1,030, and 36 MB/s up, against 48. Each grew to 13 to 16 GiB, which is near its memory limit.
With the writers' pacing ended, the downlink reached 320 to 410 MB/s. The drain was still progressing when the run was stopped at second 840, so no promise was checked.
Saturated gateways [slow their downloads](saturated-downloads.md) by design. How much of this collapse is that, and how much the collector near its limit, was not profiled.

**Last question.** Twelve broke P3 in the same way. Do [partial ACKs](tcp-termination.md) end that? Ten gateways repeat seed 9402.

They do, in this one run: **ten fleets on ten gateways had no violation** (43b376ce), and no answer took over 6.1 s. Radios ran late on 3 of 26 load machines, whose hosts took 0.3 to 1.4 cores.

## Last table (43b376ce, ten gateways)

| | Limit | Half, or typical | 90 % | Slowest 1 % | Last | Why the last were last |
|---|---|---|---|---|---|---|
| A pass's time up, as a multiple of the limit | 1 | 1.004 | 1.007 | 1.009 | 1.012 | No tail |
| The same down | 1 | 1.02 | 1.09 | 1.30 | 1.34 | Not traced pass by pass. Saturated gateways slow their downloads |
| Drain, s | About 55 | 220 | 247 | | 261 | More work: a load machine's backlog, at the rate of its contacts |
| Connection accepted, s | 0.10 | 0.26 | 0.66 | 1.3 | 5.5 | Three quarters of that 1 % are in seconds 20 to 60, when the streams open |
| Command saved, s | 0.10 | 0.17 | 0.36 | 0.89 | 5.1 | Most often in the same seconds |
| Longest stall at a gateway fault, s | 0.5 | 5.1 | 6.1 | | 12 | Slower machines: the two longest were on load machines that ran late |

A gateway's machine computed with 3.4 cores for the product, 0.7 for the emulation and 1.2 for the rest, waited for its disk with 0.15, lost 0.1 to other guests, and had 2.3 idle.
It sent and received 163 MB/s, and wrote 69 MB/s. The job is within 4 % of its airtime, and the gateways take 34 cores: 9 times the floor.

## What stands in the way

- **CPU for each packet and wake-up.** Ciphers and system calls are about 40 % of a bulk byte's cost ([saturated downloads](saturated-downloads.md)), and a small write costs 65 to 85 µs against 8. No single function dominates.
- **Threads wait for cores while a quarter of the machine is idle:** 2.0 s in each second, beside 2.3 idle cores. A gateway counts that wait as load, so it throttles early. Bursts at the write ticks are the guess; it was not traced.
- **The emulation and the machines' tunnels take 1.9 of 8 cores.** Even without them, six gateways with one down would need 6.8 cores each at this cost.

## Six gateways, after the fixes of event readers and retries

**Question.** Every run above had readers of events whose cost grew with the number of shards, and appends that were proposed again while they waited.
Without those, do six gateways still collapse under ten fleets, and where does their time go? One machine cannot offer that load, so the run takes 6 + 26 machines of 8 cores.
All runs below have seed 20270110, and each is one run. Only the last was drained. Stopping a run lowers its yields, and leaves its streams without outcomes.

### Before (095fb0da)

They still collapse, with yields of **0.41 up and 0.54 down**. The run was stopped at second 1,210: one load machine had finished, and the others were waiting for [events that were 15 minutes late](bugs/0.4-scale-6.md).

| | Limit | Half, or typical | 90 % | Slowest 1 % | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Connection accepted, s | 0.10 | 0.84 | 2.4 | 7.3 | 76 | Waiting for others: admission and faults were not told apart |
| Command saved, s | 0.10 | 0.90 | 2.6 | 8.9 | 58 | The same |
| Longest wait of a load machine outside faults, s | 0.10 | 65 | 70 | | 74 | The same, and full disks from second 390 |
| Drain, s | About 55 | Over 650 | | | | Waiting for events |

A gateway's machine computed with 4.0 cores for the product, 0.7 for the emulation and 1.0 for the rest, waited for its disk with 0.14, lost 0.8 to other guests, and had 1.2 idle. Its threads waited for a core for 3.2 s in each second.
So **24 cores delivered 0.6 GB/s of the offered 1.1**, and refused over a million times. The machines were both busy and waiting:

- **Busy.** System calls were 14 % of the profile, ciphers 7 %, and copying and clearing 8 %. First loads of cold maps, spans and mutexes were 10 %. Handshakes, refusals and stored downloads, which overload itself causes, were 8 %.
- **Waiting.** A log of each loop's load showed the main loop at 93 to 99 %, and the data loops at 45 %. That alone made a gateway "saturated". It used only 0.33 cores: the rest was its wait for a processor, after each yield and wake-up.
  The journal's guess of bursts at the write ticks was wrong.

That chose the work: [the signal of saturation](overload.md#the-main-loop-is-always-busy), [the edge](edge-cost.md), [small writes](write-cost.md), [downloads](downlink-traps.md), [replication](replication-cpu.md), [failovers](failover-stalls.md#near-capacity) and [huge pages](gateway-cpu.md#huge-pages-again-collapsed-in-the-background).

### On the way

| Question | Build, and seconds run | Gateways' cores | Yield up; down | Result |
|---|---|---|---|---|
| What binds after the first changes? | 03e61d59 with huge pages, 620 | 19.9 | 0.91; 0.85 | The main loop's load still caused 1.6 million refusals. The disks were full from second 240 |
| Do fewer processors end the waits? No faults | c48525c3, 195 | 17.8 | | Five gateways refused nothing. With 8, 6, 5 and 4 processors in turn, threads waited 2.2, 1.6, 1.0 and 0.7 s a second, but the main loop's load and the CPU time hardly changed. Not adopted |
| Are the promises kept through faults? | c1762194, 400 | 20.8 | | No. Returned gateways carried a third of the others' load, those refused from the first fault on, and single streams had no ACK for minutes |
| Do 96 shards relieve the main loop? One kill | 8179f944, 163 | 18.7 | 0.967; 0.865 | 59,501 refusals, and an ACK stall of 24 s |
| The same with the default of 251 | 8179f944, 163 | 19.2 | 0.971; 0.885 | 8,194 refusals, and 23 s. So the default stays |
| Why are some shards slow while a gateway is down? | b1f443d8, 180 | | | One gateway's host took 3.3 of its 8 cores. Paths to it ran at 8 to 15 MB/s with 3 to 68 MB queued, and shards that had only that follower left took up to 24 s for a commit |

The machines have 24 GB of disk, and ten fleets keep 17 GB of uploads on each of six gateways, before garbage and before one is down. So from the third row on, `queue_limit_bytes` is 300 MB instead of 1 GB. That concerns only the ten overfull queues.

A profile-guided build [saved 1 to 7 %](gateway-cpu.md#huge-pages-again-collapsed-in-the-background), and makes a cold build about three times as long. It was not adopted while the hot paths still change.

### After (b1f443d8)

The gateways ran on the six machines whose hosts had taken the least in the run before. All 26 load machines were drained and checked. Radios ran late on 11 of them.
Yields were **0.982 up and 0.960 down, on 17.4 cores**, and no byte was lost. **The run is not valid:** it has 478 violations of P3, 109 of P5 and two wrongful refusals, all during or just after two of the five faults.

| | Limit | Half, or typical | 90 % | Slowest 1 % | Last | Why the last were last |
|---|---|---|---|---|---|---|
| A pass's time up, as a multiple of the limit | 1 | 1.005 | 1.007 | 1.010 | 1.011 | No tail |
| The same down | 1 | 1.008 | 1.08 | 1.15 | 1.19 | [Traced in part](downlink-traps.md) |
| Drain, s | About 55 | 141 | 175 | | 182 | More work |
| Connection accepted, s | 0.10 | 0.28 | 0.66 | 1.2 | 20 | Probably a shard with one follower |
| Command saved, s | 0.10 | 0.19 | 0.37 | 0.89 | 6.3 | Not traced |
| A load machine's longest ACK stall at the first kill; the pause; the wipe, s | 0.5 | 6.9; 4.8; 4.2 | 7.6; 5.1; 4.7 | | 8.0; 5.4; 4.9 | Not traced; in a small model, the survivors' backlog |
| The same at the partition; the second kill | 0.5 | 23; 21 | 23; 22 | | 24; 22 | A shard with one follower |

A gateway's machine computed with 2.9 cores for the product, 0.7 for the emulation and 1.3 for the rest, waited for its disk with 0.14, lost 0.3 to other guests, and had 2.5 idle.
It sent 253 MB/s, wrote 84 MB/s, and had up to 10 GiB resident. There were 104,505 refusals for overload, nearly all within 30 s of a fault. The CPU time is 4.6 times its floor, where it was 9 times on ten gateways.

**What stands in the way.**

- **A slow path to a shard's only follower.** At the second kill, one gateway's path to another was estimated at 5 to 14 MB/s, with 2 to 9 MB queued, and commits took up to 10 s. Other paths showed 60 to 70 MB/s, and the hosts of both machines took under half a core.
  A small write waits there behind its shard's bulk bytes. Why the rate is so low is not known: the candidates are the transport's estimate, and the emulation, which drops packets that the real network delays by 100 ms.
- **Uneven load after a fault.** A returned gateway had a fifth to a half of the others' requests for minutes, so the next fault meets fewer than five full gateways.
- **System calls** are now 20 % of the profile, and ciphers over 8 %. No other function exceeds 3.2 %.

Seven to nine gateways, and four fleets on three, were not run with this build.

### Light loads hardly gained

The builds alternated on an otherwise idle machine, with one runner and three gateways of one core each. Bulk runs have the field's delays. All were drained.
The host took a third of the cores during the first pair, in which 0.4 broke promises in the stored run. A late timer or radio made 10 of the 18 bulk runs invalid.

| Load | 186acf29 | eed3c874 | Target |
|---|---|---|---|
| A write of 100 bytes, at 10,000 a second, µs | 103, 71, 75 | 70, 65, 70 | 35 |
| 20 passes down to clients, s/GB over the whole run | 13.8, 9.9, 9.1 | 15.0, 8.4, 8.8 | 4 |
| The same, stored | None delivered, 12.5, 12.2 | 12.9, 11.6, 12.5 | 6 |
| Ten uplinks of 80 Mbit/s | 19.9, 19.6, 16.9 | 19.4, 16.6, 18.1 | 12 |

Their working set fits the caches, and they pay for wake-ups, which were not reduced. The same comparison had one fleet too, but its timeout ended all six runs in the drain, without figures.

## The stalls at a fault

**Question.** Why does a path between two gateways fall to a tenth of its rate: the transport's estimate, or the emulated network? No model on one machine has shown it, because its gateways share no real network.
Four fleets on three gateways put the same load on each survivor of a fault as ten on six, and need 3 + 11 machines of 8 cores. They run first, with a log of each path's state. Are they valid, also within the documented memory?
Then: are ten fleets valid on six gateways, and if not, on eight?

Each row below is one drained run, on the machines whose hosts took the least CPU time. Ten fleets had `queue_limit_bytes` of 300 MB, as above. "Late" counts the load machines on which a radio or timer was over 100 or 250 ms late, which makes their part invalid.

**Both were causes.** The product had [three bugs](failover-stalls.md#a-shard-with-one-follower). The emulation's connections used the machines' BBR, and paths lost a burst about every 10 s.
They now use Reno, which explains only a part: a gateway had 26 to 46 such bursts in 260 s afterwards, against 37 to 70, in one run each. The machines' own tunnels take 10 to 200 ms under this load, and none averaged over 325 MB/s.

### Four fleets on three

| Build, seed | Yield up; down | Longest ACK stall at each fault, s | Refusals | Peak RSS, GiB | Violations | Late |
|---|---|---|---|---|---|---|
| b8dbd1a5 with logs, 30270110 | 0.982; 0.961 | 29, 4.1, 7.0, 5.7, 5.6 | 126,889 | 9.0 | 3 of P3, 96 wrongful refusals | 0 of 11 |
| 6ffc563e, 30270113 | 0.983; 0.953 | 3.4, 6.3, 5.9, 4.0, 5.1 | 34,840 | 7.7 | **None** | 0 |
| The same on other machines, with `memory_limit_bytes` of 2.75 GiB | 0.983; 0.963 | 4.2, 5.2, 4.5, 4.1, 4.1 | 49,646 | 2.79 | **None** | 0 |

So both are valid, but miss the target of 5 s. The longest stalls are those of small writes at the pause, and their spread is narrow: half of the load machines had over 4.3 s.

### Ten fleets

| Gateways | Build, seed | Yield up; down | Cores | Longest ACK stall at each fault, s | Refusals | Violations | Late |
|---|---|---|---|---|---|---|---|
| 6 | 3d1ff654 with logs and Reno, without merged appends, 30270111 | 0.982; 0.956 | 18.4 | 9.8, 5.3, 6.0, 37, 5.4 | 80,937 | 580 | 3 of 26 |
| 6 | 3a248a4c with logs, 30270111 | 0.982; 0.961 | 17.2 | 3.8, 5.2, 5.1, 4.3, 3.1 | 30,872 | 2 of P5 and 7 wrongful refusals, whose causes were then fixed | 2 |
| 6 | 18717da9, 30270114 | 0.982; 0.964 | 17.8 | 9.5, 5.8, 5.5, 8.2, 2.5 | 17,924 | 10 of P3, 3 wrongful refusals | 2 |
| 7 | 18717da9, 30270115 | 0.982; 0.964 | 19.0 | 2.9, 3.0, 4.1, 2.1, 3.2 | 0 | **None** | 3 |
| 8 | 9cb7fe90, 30270112 | 0.983; 0.972 | 19.1 | 2.5, 2.1, 2.0, 1.2, 1.1 | 0 | **None** | 3 |

No run lost a byte. **Seven gateways are the smallest cluster that kept every promise,** where release 0.4 needed ten, and 34 cores.
Neither that run nor the one on eight was valid on all 26 load machines: three were up to 0.26 s late in each, as three were in the run of 0.4. With seven, the slowest 1 % of passes had only 0.60 down, which was not traced.

### Last table (18717da9, six gateways)

| | Limit | Half, or typical | 90 % | Slowest 1 % | Last | Why the last were last |
|---|---|---|---|---|---|---|
| A pass's time up, as a multiple of the limit | 1 | 1.005 | 1.007 | 1.013 | 1.015 | No tail |
| The same down | 1 | 1.006 | 1.07 | 1.14 | 1.32 | Not traced in this run |
| Drain, s | About 55 | 154 | 195 | | 205 | More work |
| Connection accepted, s | 0.10 | 0.28 | 0.67 | 1.4 | 5.3 | The first kill |
| Command saved, s | 0.10 | 0.17 | 0.36 | 0.99 | 5.1 | Not traced |
| A load machine's longest ACK stall at the first kill, s | 0.5 | 8.2 | 9.1 | | 9.5 | Not traced. In an earlier run, whole devices were rebuilt 5 s late, probably behind their claims in a slow shard |

A gateway's machine computed with 3.0 cores for the product, 0.8 for the emulation and 1.3 for the rest, waited for its disk with 0.14, lost 0.1 to other guests, and had 2.5 idle. It sent 254 MB/s, and wrote 87 MB/s.

**The target is missed:** six gateways break promises, on 17.8 cores instead of 17, which is 4.7 times the floor. What stands in the way:

- **The first kill,** while the uploads of the first minutes still run. Eight small writers waited 8.5 to 9.5 s, against a bound of 8.5 s. Three uploads also [stalled without a fault](bugs/0.4-scale-7.md).
- **The machines' network.** Five survivors need over 300 MB/s each, which is about the most that a tunnel carried. Their paths to each other then saturate. Real hardware was not available.
- **CPU time for each byte.** System calls are 20 % of the profile, ciphers 11 %, and no other function exceeds 3.2 %. A takeover then fills the edge loops for a second.
