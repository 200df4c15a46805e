# The edge on an event loop

## Problem

Each connection had goroutines that blocked on custody, with channels, mutexes and runtime timers between them, and each device had more.
The order of their events belonged to the Go runtime. So the simulator needed a model of the edge, and each packet woke several goroutines.

## Options

| Option | Verdict |
|---|---|
| Coroutines (`iter.Pull`) that keep the blocking code, and that the loop resumes | Not built. It replays, but each connection keeps a stack, and every wait needs its own cancellation |
| The edge on the data loop of each shard | Not built. A device has streams in several shards, but one WireGuard session, one owner and one order of dials |
| Several edge loops, each with a share of the devices | Not built. The takeover, the transmit gate and the memory budgets span all devices |
| One loop for the edge of a node | Built |

One loop bounds a gateway's TCP and encryption to one core. Decryption runs on the socket readers.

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
