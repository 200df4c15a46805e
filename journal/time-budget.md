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

## After backfill

**Question.** Does [backfill](follower-lag.md) end the stalls of the first table? The run repeats its workload and machines.
