# An adapter for UDP and KISS modems

## Problem

The modem interface expects lock, rates, backlog and deadlines from a radio. UDP and KISS modems offer none of them: they take a frame,
queue it without limit, and transmit it when they can. Their frames are also smaller than the link's 1,500 bytes.

## Decisions

Only the chosen design was built. The alternatives were rejected by argument, not by measurement.

- **The queue stays in the adapter.** Writing frames as they arrive is simpler, but at 9,600 bit/s the interface's queue of 16 frames is 20 s
  of transmission after LOS. The adapter models the modem's airtime instead. The price is that the configured rate must be a lower bound.
- **Fragments in the adapter, not smaller link frames.** The interface has no field for a frame size, and is released. The price is that one lost
  272-byte frame costs six. Packing several link frames in one modem frame saves a key-up for each acknowledgement.
- **A spacecraft's lock comes from hearing the uplink.** A beacon with the planned rates and LOS would allow rate changes, but would be
  unauthenticated input that controls a transmitter. Receive-only passes need a source of lock on board, which is not built.
- **Half duplex has no turn-taking protocol.** Each direction gets a fixed share, and Dire Wolf's carrier sense arbitrates.

## Results

The expectation was that the hop's timers, which were tuned at 2 Mbit/s, would fail on a slow or half-duplex modem. They were left unchanged: their terms
in airtime suffice at 9,600 baud. In full duplex at 9,600 baud a 16 KiB push reaches 6.2 kbit/s, of the
7.0 kbit/s that headers and key-up leave. Half duplex reaches 2.2 to 2.8 kbit/s of 3.1, and wastes the idle direction's share; its times vary
by run, presumably with collisions. At 1,200 baud in half duplex a 2 KiB push took 66 to 118 s, against 32 s of airtime,
and one pull of three had not finished at the test's timeout. That case needs turn-taking or smaller link frames.

`go test -v -run TestFileCrosses ./test` pushes and pulls a random file through a real deployment on loopback. Two Dire Wolf 1.6 processes exchange
noiseless audio in real time; in half duplex, one that transmits hears nothing. The Dire Wolf rows are three runs of that test with these sizes and rates, on a loaded 32-core Linux machine.

| Modem | `uplink_bps`, `downlink_bps` | File | Push | Pull |
|---|---|---|---|---|
| UDP between the adapters, fixed 1,115-byte frames | 2 and 10 Mbit/s | 1 MiB | 4.6 s | 0.93 s |
| The same, with the ARM executable on board under qemu-arm (`make test-32bit`) | 2 and 10 Mbit/s | 1 MiB | 5.1 s | 0.96 s |
| Dire Wolf, 9,600 baud, full duplex | 9,000 | 16 KiB | 21-22 s | 20 s |
| Dire Wolf, 9,600 baud, half duplex | 4,000 | 16 KiB | 47-59 s | 46-65 s |
| Dire Wolf, 1,200 baud, full duplex | 1,150 | 2 KiB | 24-25 s | 21 s |
| Dire Wolf, 1,200 baud, half duplex | 550 | 2 KiB | 66-118 s | 42 and 94 s; the test's 3-minute timeout ended the third |

## Repairing fragments

[modem-2](bugs/0.4-modem-2.md) was the price of fragments: a collision of 0.3 s cost 32 s. Only the last option was built.

| Option | Why not |
|---|---|
| Turn-taking | It ends collisions, but halves a full-duplex channel, so it needs a setting that no existing adapter has. It does nothing for noise |
| Parity for each link frame | A sixth of the airtime on every slow link, also without loss |
| Smaller link frames | More headers on every slow link, and the gateways seal the uplink's frames without knowing the modem |
| The receiver requests the missing bytes once | Chosen. It needs no timer and no setting, because the link still repairs whatever it misses |

Six runs of each version pulled 2 KiB at 1,200 baud, side by side on a loaded machine. The audio relay counted the collisions.

| Collisions | Before | With repairs |
|---|---|---|
| 0 | 57 s | 57 s |
| 1 | 89, 89, 89, 89, 92 s | 62, 62, 62 s |
| 2 | No such run | 67, 68 s |

Requests are not authenticated, so each link frame is repeated at most once in total, and only while the adapter has lock.

## 32-bit ARM

Everything compiled, and the tests of link, custody, shard, wal, replication and tcpsplice passed as `GOARCH=386` unchanged. Reading their
conversions to `int` found two that wrap at 2 GiB: the size of a datagram backlog at a spacecraft's start, and a payload length in a replication message.
No test moves more than 2 GiB through a 32-bit process.
