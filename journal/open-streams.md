# 100,000 open streams

**Problem.** A client's connection stays open until its spacecraft has answered, so most connections are idle, and a gateway that dies has
tens of thousands. The `open-streams` scenario opens 10,000 for each fleet in 50 s, and then kills a gateway. Ten fleets ran on only three
gateways, a much larger share than any sized deployment gives them, because that shows each limit sooner. Every figure is one run.

## Goroutines

With 20,000 streams, a gateway had 495 MiB, and scanning stacks took 42 % of its CPU during the takeover: a connection had three goroutines.
An idle stream now ends them, and leaves a callback with its attachment, its connection and its device. An event-driven stream was not built,
because it would change the hot path of every download for the same memory. A stream now takes about 3 kB of heap on its gateway, and 1.3 kB on each replica.

## What the runs found

| Run | Gateway cores | Result | Cause |
|---|---|---|---|
| 1 | 4 | Uplinks stopped at 80,000 streams, before the kill; 2,081 MiB | The new code itself. An uncommitted FIN resumed its stream at once, and each resumption proposed the FIN again, so slow commits made more commits |
| 2 | 4 | Uplinks at 57 % for 30 s after the kill; 1,314 MiB | 3,300 handshakes ran at once, and were repeated before their responses were read: 26 % of the CPU. Checkpoints made a quarter of all garbage |
| 3 | 4 | Uplinks at 12 % | The cluster now had 251 shards in place of 12. Each change of a leader scanned all 50,000 waiting calls: two thirds of the loop |
| 4 | 4 | Uplinks at 48 %; new connections waited 40 s; no violation, but 38 connections hung | Gateways lost all their groups from time to time, even when idle. The hung connections are explained below |
| 5 | 8 | Yield 0.94 over the 90 s pass; longest stall 5.7 s; no violation and no hung connection; 1,383 MiB | |

The changes were not measured one by one, and run 5 also had twice the cores.

- **After run 1.** Connections that wait for a pass are rebuilt in the background, 128 at a time. A segment from the client, or a started pass, bypasses that queue.
- **After run 2.** Initiations use one core. The Noise library's X25519 derives the public key again for each secret; keeping the key objects halves the
  multiplications. A snapshot encodes its streams one by one, because the encoder copies a value for each level of nesting. Long polls move to a new leader in batches, newest first.
- **After run 3.** Calls are indexed by group, and at most 256 devices look up their connections at once.
- **After run 4.** A checkpoint copied every stream on the loop, 50 MB with the collector's assists, and was the suspect for the lost groups.
  It is now copy-on-write. A test compares a delayed encoding with an immediate one around every command of the random histories, and at once found a modification that the first version had missed.

## Two lost connections

- A device's claim timed out but had committed. The edge then waited for the device's next packet, and ignored adoptions of a device that it
  "served already". A client that only waits for a reply sends none. An adoption now wakes the claim.
- The simulator found a relative (seed 775260): a dead gateway's commit of a handshake followed its successor's lookup. The leader now announces each dialled connection once it is established.

## Left

Three gateways still lose groups for a few seconds when one of them returns and needs 251 snapshots at once.
