# Encrypting the radio link: Noise KK

Written after the fact. Only KK with AES-GCM was built into the link. The other patterns and the cipher were measured on the library alone.

## Problem

Stations and the air are not trusted with traffic. A handshake spends pass time, and each byte of framing costs yield. Frames are lost,
reordered and replayed, a spacecraft may boot without a clock or with an old disk, and a deposed gateway may still be transmitting.

## Options

| Option | Messages without payload, in bytes | Assessment |
|---|---|---|
| Noise KK (chosen) | 48, 48 | Both static keys are provisioned anyway. One round trip |
| Noise IK, as in WireGuard | 96, 48 | Sends a key that the spacecraft already has |
| Noise XX | 32, 96, 64 | A third message, and the first cannot carry an authenticated fence |
| DTLS or QUIC | Not measured | Their libraries own timers and goroutines, and would not run in the simulator |
| A shared key with stored counters | No handshake; not built | An old disk would repeat a nonce |

With the fence, the time and the boot ID, the real frames have 74 and 83 bytes, plus resume offsets. Both ends together spend 1.5 to 1.6 ms on a handshake.
Session keys exist only in memory, so no rollback repeats a nonce.

| Sealing 1,480 bytes; three runs on a busy EPYC | Time |
|---|---|
| AES-GCM (chosen) | 0.63 to 0.70 µs |
| ChaCha20-Poly1305 | 1.10 to 1.19 µs |
| AES-GCM with `GODEBUG=cpu.aes=off` | 18.1 to 19.3 µs |

The last row is the cost of this choice. Without AES instructions, even this core would spend 8 % of its time on a 50 Mbit/s downlink, and could
not reach 1 Gbit/s. ChaCha20 would suit such a flight computer better. The cipher is not negotiated, and no flight hardware was measured.

## What Noise leaves to us

- An initiation can be replayed. The spacecraft therefore keeps its session until the new one has opened a frame, and orders offers by fence and time.
- Noise's implicit nonce assumes ordered delivery. Frames carry their number, and wireguard-go's replay window checks it.
- The library rolls back after a wrong tag, but not after a low-order key, so one forged response could spoil a handshake. The point is checked first.
- The tag is 16 of the 23 bytes of framing. A shorter one was [considered](pass-yield.md), and not built.
