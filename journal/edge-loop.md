# The edge on an event loop

## Problem

Each connection had goroutines that blocked on custody, with channels, mutexes and runtime timers between them, and each device had more.
The order of their events belonged to the Go runtime. So the simulator needed a model of the edge, and each packet woke several goroutines.

## Options

| Option | Verdict |
|---|---|
| Coroutines (`iter.Pull`) that keep the blocking code, and that the loop resumes | Not built. It replays, but each connection keeps a stack, and every wait needs its own cancellation |
| The edge on the data loop of each shard | Not built. A device has streams in several shards, but one WireGuard session, one owner and one order of dials |
| One loop for the edge of a node | Built first. It bounds a gateway's TCP and encryption to one core |
| Several edge loops, each with a share of the devices | Rejected at first, because the takeover, the transmit gate and the memory budgets span all devices. [Built](#the-ceiling-of-one-loop) once one loop was full |

## Design

- A stream's state is a function that returns the next one. A change of its attachment or connection queues one step, so the changes of a turn share it.
- `shard.EdgeService` posts calls to the shards' loops, and the results back. Writes and the status cross under the handle's own mutex, without an allocation.
- `tcp.Stack` has no lock. The client's `tunnel.Host` wraps it in `BlockingStack`.
- All durations are in `Timing`, which rejects values that are not positive, or not in the order that the protocol relies on.
- A reader waits until the loop has handled its batch. Nothing is copied, and a backlog stays in the socket.

## What the conversion had to change

- The tunnel asked TCP whether a packet that had waited for a handshake was expired. It now returns such packets to the loop.
- A message that is decrypted before its session is freed can reach the loop afterwards. It no longer claims the device again.
- Listings of thousands of devices are decoded off the loop, and visited in slices.

## A former owner's dial

The simulator then found a fault that its model could not have. A gateway that was slow to hear of its successor kept repeating a SYN. The device answered from the
successor's established connection, and TCP's rule for a half-open connection reset that. This happened in 1 of 200 seeds that roam devices between slow gateways.

- That RST now follows a commit that confirms the ownership. Resetting a SYN-ACK for another ISN at once seemed safe, since a successor dials again until its peer has accepted.
  In 1 of 1,100 further seeds that RST waited a second for a WireGuard handshake, and arrived after the acceptance. It now needs the commit too.
- Both owners had also restarted their handshakes at the same ISN. The step now depends on the clock.
- The client's TCP let such a SYN end its TIME-WAIT, after which the successor could not learn that its last bytes had arrived. It now answers an earlier ISN with an ACK.
  A former owner's later ISN can still do that, so [the FIN now waits](true-refusals.md#the-last-ack-and-a-former-owners-syn).

## CPU time

10,200 streams of 2,000 devices write 100 bytes a second each, to three gateways of one core each. The figures are µs for each write, summed over the gateways: means of three
runs of 10 s, which differ by up to 10 µs on a shared machine. The last column is the part of a profile in `edge`, `tcp`, `tunnel` and `overload`, with their system calls.

| Change, each on top of the last | Total | Edge |
|---|---|---|
| The state machine | 82 | 27 |
| Received bytes use pooled buffers, and a WireGuard peer's timer runs at its deadlines instead of every second | 75 | 27 |
| A socket with many light senders is read once in 4 ms | 70 | 23 |
| The edge compares a device's endpoint only after the tunnel has counted a change of any path | 67 | 20 |

- The pool removed the last allocation of a write. In single runs its gain was below the noise, for uploads too. The timers' cost was in the Go scheduler, which the last column omits.
- Paced reads raise the median time of a connection from 1 to 3 ms. The TCP sender already tolerates ACKs that are 20 ms late.
- Of the remaining 20 µs, about 5.5 are `recvmmsg` and `sendmsg`. Most of the rest is spread over some twenty objects of the device and the connection, which suggests cache misses.
- `sendmmsg` for the ACKs of a turn was not built: 83 % of a send is inside `udp_sendmsg`, so it could save at most 0.7 µs. Full segments already share a call, by GSO.

In a download of 110 MB/s the edge takes 2.4 of 4.8 s/GB: 1.0 for ChaCha20-Poly1305, 0.3 for the kernel, and 0.4 for copies and checksums.
In an upload of 60 MB/s it takes 2.9 of 19 s/GB, and on idle gateways 0.004 of 0.11 cores.

## The ceiling of one loop

In a profile of one fleet on a loaded machine, the edge's loop took 0.63 cores over three gateways. Ten fleets on five gateways are two fleets for each, so 1.26 cores of one loop.

**First attempt: senders** (`c8483020`, removed by `d67abb5c`). Half of that was the cipher and `sendmsg`. Once they took an eighth of the loop, it passed its output to one goroutine for every four cores.
That left an estimated 0.62 cores for two fleets, which I took to be enough.

It was not. With ten fleets on six machines of 8 cores, the downlink fell to 0.12 of the offer as soon as the passes began, while a fifth of each machine was idle.
The profiles had no full loop: the edge took about 0.55 cores. The sign was that all input came through `RunAlone`, which only a reader that is behind calls. The input delay was 32 to 42 s.
Clients then heard nothing and repeated their handshakes, which took another tenth of each gateway. Even one fleet for each gateway filled some of them.

So a loop is full long before it takes a whole core. The likely causes, which were not measured apart: its holder waits for the operating system on a busy machine, and a reader got the lock for 32 packets,
but the loop's own goroutine for eight whole turns.

**Partitions.** Each of up to four loops now runs a whole edge for the devices whose address hashes to it. The objections were smaller than they had seemed:

- Each partition has its own gate, verifies its own devices, and adopts only its own. A takeover therefore lists the devices once for each partition.
- The budgets are for each partition, so their number also follows the memory limit. The rates of handshakes are divided.
- Notices arrive at the first, which forwards them by device. Balancing sums the counts, and each partition makes its share of the moves.
- A reader that fed all loops would wait for each. The gateway chooses a session's receiver index, so it picks one whose low byte names the partition,
  and a classic BPF program of three instructions selects the socket by that byte. Without it, a batch is split.

The senders went, since a quarter of the load fits a loop with its cipher. One download is therefore again limited to one core.
The simulated gateways have one, two and three partitions.

A turn's small packets are also sorted by device before they are sent, so that the ACKs of one device's connections share a system call. That was not timed alone.
With 5 streams for each device, which write once a second, under 4 % of the packets share one.
