# The recorder

**Problem.** A pass carried only what its backhaul did at that instant: about a quarter of the radios' capacity on the imaging workload, and nothing in an outage.
[Downlink segments](downlink-segments.md) made it possible for a site to hold bytes. This page is about what holds them.

## Design

1. **One store and one holder** serve both a station's memory and a recorder's disk. The station's is the same code without files. So the path without a recorder needs no mechanism of its own,
   and a full or failed recorder falls back to code that runs in every other test.
2. **The index has runs, not segments.** Consecutive segments of a stream in one file are one extent of up to 8 MiB: 56 bytes, so about 10 MB for each TB. A restart reads only each file's header and index.
3. **A file has one pass, customer and priority.** Those are released in about the order of their arrival, so whole files die, and nothing is compacted. Eviction and expiry delete files.
4. **A segment waits 0.5 s in memory.** A backhaul that keeps up has it released by then, and the disk does nothing.
5. **The recorder keeps no state of a station.** It answers each batch with credit and its refusals. A lost batch is the same as a lost disk.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A range that is already held | The new copy replaces it | Dropping the duplicate: a corrupt or forged copy would then block its own repair |
| Space | Files for each pass, customer and priority | One log: a paused stream would pin every file of its time, and eviction by customer would need compaction |
| fsync | When a file is complete | For each batch. A receipt promises nothing, so it would buy only a few seconds of airtime after a power loss |
| Station to recorder | TCP, which the modem uses too | The UDP session. A short, clean path gains nothing from it, and its rate would have been suggested to the backhaul's sessions |
| How a station finds its recorder | The registry | Its configuration: adding a recorder would restart the station |
| Who decides that a recorder is dishonest | The spacecraft, which has the station forward a repeat itself | The station, from the leader's progress: a recorder that works through older passes looks the same |
| Permits in an outage | The leader sends those of the next 24 hours, only to stations with a recorder | Staging whole spools that early, which would leave every stream `active` for a day |

## Results

Each row is one run on 8 cores, and each is valid.

| Workload | Radio yield | Backhaul used | Expedited file, p99 | Uplink yield |
|---|---|---|---|---|
| `imaging`, seed 1, without recorder faults, before the window below | 0.943 | 0.992 | 6.6 s | |
| `imaging`, seed 2, with every recorder fault | 0.736 | 0.990 | 3.0 s | 0.964 |
| `field --short`, seed 3, every downlink saturated, without recorders | 0.867 | | | 0.947 |
| The same with recorders | 0.934 | | | 0.958 |

Without recorders, [0.3 had a radio yield](imaging-benchmark.md) of 0.28 on `imaging`.

## One window for a site

A holder has a session with each gateway, and each session has its own congestion control. On one slow backhaul they started together, and lost 70% of their first packets and 39% when a second one joined.
An expedited file then waited behind the repairs, whatever the scheduler had chosen. The holder now bounds the bytes in flight on all its paths.

The table has the worst delay of an expedited file at a site of 3 Mbit/s and 600 ms, in a slice of the imaging workload. Each row is one run on a loaded machine, and includes the rows above it.

| Change | Delay | Backhaul |
|---|---|---|
| None | 4.9 to 7.0 s | |
| A window over all paths | 4.6 s | |
| Paced over a round trip | 2.6 s | 9% fewer bytes: the rate stayed at 136 of 375 kB/s for a while |
| A segment's excess counts against the next interval | 2.6 s | 0.984 used |
| 64 KiB as the window's minimum, not as an addition | 2.1 s | 0.992 used |

At sites of 40 to 50 Mbit/s, expedited files of 3.6 and 5.9 MB went from 18.4 and 13.4 s to 7.2 and 4.9 s.
Not built: a transport class for expedited segments, since the send queues are already short, and one congestion controller for all sessions, which would tie the transport to the holder.

## Speed

| Part | Measured |
|---|---|
| The store, on a shared disk (`BenchmarkDisk`) | 4.4 Gbit/s written, and the same read |
| Station, in a pass of 5 Gbit/s without a backhaul | 2.5 CPU-seconds for each GB, 1.1 of them on its loop |
| Recorder, in the same pass | 1.4 CPU-seconds for each GB, and 280 MB of memory |
| Handing that pass over | About 2.6 Gbit/s |

That pass yielded only 0.48 to 0.53, because the spacecraft sent no faster.

## Handover times

A handover time promises that a gateway will take the bytes. The report counted every segment, although a restart on board, a restore or an override replaces the key, and the old segments are deleted only after a minute beside a leader with the new one.
Deleting them at once was rejected, because a deposed leader can subscribe with an old key. The report now omits the keys that the leader lacks, and flags a spacecraft to which no leader subscribes, as from an override until its next two-way pass.
Flagged bytes are shown without a time, and no longer lower the measured rate.
