# Measuring an imaging fleet

**Problem.** `downlink_yield` divides by the slower of radio and backhaul. 0.3 scores 0.89 by it on a load where it leaves three quarters of the radios' capacity unused.

## Decisions

- **Every file row has its own streams from its start.** The runner used to write one file at a time for each payload, so an expedited file waited behind a
  bulk one whatever the nodes did. The runner therefore says nothing about the order in which the real agent sends files.
- **A recorder is watched from outside:** the bytes that its process writes, by `/proc/PID/io`, and the bytes that its site sends, by the relay.
  Its own reports were the simpler source, but the checker trusts no node's counters.
- **P5 credits recording only to a waiting file,** never to a reply that a client is reading. It counts what the recorder wrote in that pass, or else that
  everything offered had been recorded before. Counting all earlier passes would have let one good pass excuse every later one.
- **A recorder's backlog is inferred backward in time.** Written less sent bytes would count for ever the ranges that reached the ground through another site.
  Instead, what a site later sends between passes, beyond what it records meanwhile, must already be on its disk. That is a lower bound: it misses a recorder that
  never hands over, which the radio yield shows.
- **The bucket keeps no finished object.** It verifies each against its row and keeps the metadata, so the volume is not limited by a disk.
  SeaweedFS would have needed all of it, and a second pass to verify.
- **A file that only the drain saves has its real age,** which is a lower bound. With an infinite age, a run without recorders would always have an infinite 90th percentile, and could not be compared.

## 0.3

b8dda244 on 8 cores, with its data on a tmpfs. One run, seed 1, with `--recorders=false` and `--bucket`. It is valid.

| Figure | Value |
|---|---|
| Radio yield into the bucket; by spacecraft | 0.206; 0.13 to 0.24 |
| The same history, by the bytes that the inbox had saved | 0.280 |
| Downlink yield against the backhaul: mean, worst | 0.89, 0.74 |
| Expedited file delay p99 | 13.2 s, for 73 kB on the backhaul of 3 Mbit/s |
| File age p90 | 196 s, in the drain |
| Uplink yield: mean, worst, in passes of 10 to 20 s | 0.964, 0.953 |
