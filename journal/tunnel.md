# WireGuard and the user-space host

**Peers on demand.** A wireguard-go peer costs about 25 KB, so 20,000 devices would use a gateway's whole memory budget. The library has
no lookup hook. The server therefore decrypts the static key of each initiation first (one extra X25519), and adds that peer if the registry
has it. This runs in the receive loop, limited to 4,000 a second; a larger flood by someone who knows the public key delays new devices.

**Buffers.** The library holds 64 KiB for each packet in flight, from an unbounded pool. The adapter admits about 256 packets in each
direction. `BenchmarkDownload`, with the whole path in one process, alternating runs on a shared machine:

| | Peak RSS, MiB | MB/s |
|---|---|---|
| With the limit | 265, 267, 260 | 155, 236, 237 |
| Without | 515, 441, 428 | 185, 266, 147 |

The limit did not cover idle buffers: each peer's sender keeps the slice of its largest batch, which pinned those buffers after the pool
had dropped them. In a profile with 2,000 devices, the library's buffers took about 390 MB. The adapter now clears that slice. After 300 clients had
each echoed 100 KB, the heap of the process with server and clients was 194, 193, 189 MiB before, and 94, 94, 94 MiB after.

**A second client.** A wireguard-go client with its host took 17 MiB and 109 goroutines (32 CPUs, `GOMAXPROCS=4`), so 2,000 simulated
engineers would need 33 GiB. `LightClient` speaks the same protocol on `flynn/noise`: 63 KiB and 6 goroutines, idle. With `GOMAXPROCS=32`
it is 144 KiB and 34, because each netstack starts a goroutine for every processor. It is for simulations only.

**Three faults of netstack as an end host.** An echo benchmark stalled once; dropping all packets for 1 ms in every 307 reproduced it.

1. With RACK, a lost flight was resent at two segments for each timeout, in the 12th transfer of 32 MiB. RACK is now off.
2. That looked like the whole cause for 15 transfers, but the 74th of a longer run deadlocked. With its window closed, netstack discards
   ACKs whose sequence number is not exactly RCV.NXT, and the peer's last 50 bytes had been lost. `zeroWindowFilter` corrects those ACKs.
   After that, 300 of 300 transfers finished, the slowest in 1.8 s. The edge has its own receiver, which accepts such ACKs.
3. It sets DF on UDP but ignores "fragmentation needed", so a simulated payload could not answer with more than 1,392 bytes. DF is now off.

**The gateway left wireguard-go's device.** On the standard workload the buffer limit did not hold: it restarts after 5 ms without
progress, which on a busy machine is all the time. Buffers reached 515 MB, the heap stayed above the memory limit, and collection took
49 % of gateway CPU. The device also needed reflection on private fields to stamp handshakes with cluster time, and a match on log text
to see keepalives. The server now shares `LightClient`'s peer code: `flynn/noise` for the handshake, and wireguard-go's cookie, replay
and rate-limit packages. `connect` still uses the device, so every test checks the server against the stock implementation.

| Alternating runs, busy machine | Device | Own server |
|---|---|---|
| `BenchmarkDownload`, MB/s | 220, 199, 166 | 214, 184, 168 |
| The same, peak RSS of the process (the client is a device in both), MiB | 286, 297, 298 | 227, 228, 241 |
| Standard workload, share of gateway CPU in collection | 41 % to 49 % | 4 % |

The guess that it would also be faster was wrong. The gain is memory.
