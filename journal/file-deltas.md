# Fewer uplink bytes for a push

## Problem

A 7-minute pass at 2 Mbit/s carries about 100 MB, and rsync needs the receiver's checksums before it sends anything, so it cannot queue in a gap.
The sender therefore keeps a copy of what it pushed, and computes the difference alone.

## Options

Bytes for one update. The first three files are consecutive Debian 12 updates (libssl3 3.0.20 to 3.0.22, libc6 deb12u14 to u15, openssh-client deb12u9 to u10).
The Go binary is this project's, with default build flags and `-trimpath`.

| File | Size | zstd default | zstd best | `rsync -z` | `zstd -19 --patch-from` | Approximate matches | And inflated ELF sections |
|---|---|---|---|---|---|---|---|
| libcrypto.so.3 | 4,742,424 | 2,014,575 | 1,853,869 | 1,513,929 | 421,038 | 239,327 | has none |
| libc.so.6 | 1,922,136 | 900,686 | 832,351 | 761,286 | 98,964 | 65,606 | has none |
| ssh | 1,129,504 | 454,887 | 430,053 | 377,281 | 70,443 | 49,977 | has none |
| Go binary, two lines changed | 22,546,585 | 11,795,429 | 11,216,911 | 5,813,656 | 4,719,365 | 4,758,110 | 13,128 |
| Go binary, grown by a third | 29,831,734 | 15,040,763 | 14,278,752 | 13,867,720 | 9,831,628 | 10,004,990 | 5,363,952 |
| Two-layer image with the two-line change | 47,806,976 | | about 18,220,000 | | | about 4,700,000 | 14,603 |

- **Approximate matches**, as in bsdiff, beat exact ones by 29 to 43 % on C code, because moved addresses become small repeated differences.
  Two hash tables replace bsdiff's suffix array, so the index stays under 200 MB for any base.
- **Wrong guess:** that this would do for Go too. The linker compresses its debug sections, so every method stalled at 4.7 MB. Inflating them first, and deflating
  them again on board, removed 99.7 % of that. The first version looked only at the start of the file, and so missed binaries inside images.
  If the agent's Go release deflates differently, the SHA-256 fails and the whole file is sent.
- **A zstd block for each section** of the delta gains 1 to 3 % on C code.
- **xz instead of zstd** on the delta would save a further 17 to 23 % on the three C files (184,896, 54,168 and 41,476 bytes). Not taken: it is at most
  0.2 s of uplink here, for a second decoder on every payload.
- **Images** have no layer protocol. They travel as one archive of uncompressed layers, so the same delta omits shared layers and also the unchanged files of a rebuilt layer
  (12,036,929 bytes as gzip). The costs are a second copy on board, and that only one earlier image serves as the base.
- Random data costs 0.002 % extra at 2 GB, and about 100 bytes at 1 KB.

## Activation

The plan was `send --after` on the push's stream. But a stream is delivered when the payload's TCP has acknowledged it: the agent may still be
decoding, or may lack the base, and the command would activate the old firmware. `push --then` puts the command in the push, and the agent sends it after the rename.

## Timings

One run each on a local cluster, on a machine with a load average of 150 to 300 on 32 cores, so these are upper bounds.
The 2 GB file is random; its link had 400 Mbit/s up and 800 down.

| Command | 1 KB | 2 GB | With 10,000 inbox streams |
|---|---|---|---|
| `send`, until saved | | 33 s | 0.13 s |
| `push`, until saved | 0.17 s (3 targets) | 44 s and 76 s (two runs), 140 MB of memory | |
| `push`, until the receipt | 0.41 s | 69 s and 101 s | 3.8 s |
| `push --wait`, 7 bytes changed | | 65 s, 2.4 GB of memory, 211 KiB sent | |
| `pull` | 0.21 s | 45 s, 37 MB | 0.24 s |
| Outbox to inbox | | 46 s | 104 s for all |
| `receive` | 0.05 s | 25 s, 35 MB | 65 s for all |
| `stream list`, `events`, `status` | | | 0.6 s, 0.9 s, 0.03 s |

The worst was the 2 GB revision, which took over 200 s: with a sparse index, the encoder searched at about a hundred offsets after every match.
It now skips blocks that are equal under the current alignment.

## Faults found on a real cluster

- After the spacecraft lost its disk, an outbox file waited for ever on a half-open connection. The agent's connections need TCP keepalive, which the simulated payload lacked.
- `proxy` took any SIGPIPE as the end of ssh. A write to a killed gateway raises it too, so uploads over ssh died silently.
