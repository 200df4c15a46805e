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
