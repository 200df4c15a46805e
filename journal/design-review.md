# Design review

The review read the path of a byte through `edge`, `shard`, `linkdriver` and the link's scheduler. The other packages were
checked with tools: `deadcode`, a search for repeated lines, a type-checked count of each field's reads and writes, and a list of all function names.

## Changes

| Finding | Change |
|---|---|
| Four cancellable sleep functions with four return conventions, and a fifth idiom in `edge` | One function, `sleep.For` |
| Two writers of profiles. That of `join` had no fsync, although the invitation was already consumed | Only `deploy.WriteJSONFile`, whose temporary file is now always new |
| Unused fields and methods, such as five of `link.Status` and `tcpsplice.Progress.IsFINDelivered` | Removed |
| Files with several jobs in `edge`, `shard`, `replication` and `control` | Seven split, by moving declarations only |
| About 60 functions named with one word, or without a verb | Renamed |
| Six package comments without invariants or a concurrency rule | Completed |

Wrong guess: that the standard tools would find most of this. `deadcode -test` reported nothing, since it ignores fields and keeps
exported methods that reflection could call. The repeated lines were mostly import blocks and struct shapes. The field count found the dead code,
but it also flags map keys and the counters that `metrics.AddCounters` reads by reflection.

## Kept

- Five functions replace a file by rename. `vfs.AtomicFile` must run on the simulated disk, `protocol.WriteAtomically` streams inside an
  `os.Root`, and `deploy.WriteFile` creates private directories. The station's view cache and the simulated payload need no fsync.
- Size formatting is one library call at each site. Each `waitUntil` of the tests belongs to its fixture's clock.
- Lifecycle methods such as `start`, `stop` and `close` keep one word, as in Go's standard library.
- Only tests use `Clock.OnReady`, `plan.New` and `planfile.WriteJSON`.

## Second round

It read most of the product code added since a5c0a1a: holds, pass-through, extent merges, the link's short headers, the inline loop,
device takeover and the plan queue. `bench` and `sim` were checked only with the tools.

| Finding | Change |
|---|---|
| `plan` had its own copy of the varint codec. It read the format version as a varint, while its length check assumed one byte, so the version `81 00` bypassed the limit of 1,000,000 contacts | It uses `wire.Reader`, and a test covers the limit. Encoding and decoding 100,000 contacts took 31 to 48 ms before and 33 to 36 ms after, in four alternating runs on a busy machine |
| Two loops over a coalesced WireGuard datagram, and two tests for a live contact | `appendPackets` and `Contact.ContainsTime` |
| `control.Result.IsRepeat` and `PlanVersion.Horizon` were written and never read | Removed |
| Six files with two jobs in `link`, `edge`, `tunnel` and `shard` | Split, by moving declarations only |
| 15 vague function names. In `custody`, `mergeHold` had nothing to do with the new merges of extents | Renamed |
| Ten package comments were incomplete or out of date. `loop` and `node` promised one goroutine, and `wire` that any added field is compatible | Rewritten |
| Five settings that are off by default did not say why, or when to set them | Completed |

As in the first round, `deadcode -test` reported nothing, and the search for repeated lines found none of the duplicates above, because their names and shapes differed.

Kept:

- `link.chunkReader` repeats the eight lines of `wire.Reader.ReadVarint`. It runs for every frame, and its other methods differ.
  It and `wire.Unpack` moved to `wire.Reader` later (`0651f9f`). In three alternating runs on a busy machine, decoding a data frame went from 19 to 26 ns to 38 to 39 ns,
  which is about 0.015 CPU s/GB, and a packed record from 535 to 685 ns to 660 to 810 ns.
  `wire.packedReader` is a third reader, because its results must alias a string.
- `LightClient`, `SharedSocket` and the sharing of a `HostStack` serve only simulations, but stay in `tunnel`, whose unexported parts they need.

## Counters outside the gateways

Nothing showed the dropped-message counters of a spacecraft's modem or of the simulated channel. Stations, spacecraft and radios now serve them at `metrics_address`.
Relaying them to the gateways was rejected: it spends link capacity, and fails exactly when a modem drops messages.

## Third round

It followed a byte through `tunnel`, `edge`, `shard`, `custody`, `link` and `linkdriver`, and read most product files added since 57b2bf2.
`bench` and `sim` were again checked only with the tools.

| Bug | How it was found | Change |
|---|---|---|
| `send --json` never printed the documented `is_repeat` | The field count: an option was written and never read | Set, with a test |
| `rotate-wireguard-key --finish` asked one gateway, so it could succeed while another still issued the previous key | Comparison with the nearly identical `rotate-link-key` | Both use one check of every gateway |
| `join` directly after the invitation failed with "unknown" in 2 of 29 runs. Its gateway had not yet applied the commit. A new token had the same race | Repeating the rotation's test | A gateway polls its own view for 250 ms before it refuses: 0 of 60 runs. A barrier would be exact, but would let unauthenticated calls cause commits. A gateway that lags by more still refuses |

| Finding | Change |
|---|---|
| "Hold" named a stream's restart hold and seven unrelated delays | The first is now `custody.ConnectLock`, and a lift is an unlock. Each delay has its own name. `route.HoldTime` keeps BGP's term |
| Its rules were also in `shard/offers.go` | Moved. `custody/connectlock.go` has the transitions and `shard/connectlock.go` the timers, since `custody` has no clock. The edge waits, and requests the unlock |
| Three call sites had to remember `preserveStream`. Deleting each in turn showed that no test covered the one in `setEstimates` | `loadStream` calls it, and a test covers estimates. The test fixture checks a concurrent snapshot at every command |
| Three lookups of a device's address, and two printers of the gateways' directories | `findDeviceAddress` and `printGatewayDirectories` |
| Five files with two jobs in `edge`, `shard` and `tunnel` | Split |
| Six incomplete package comments | Completed |

`TestClaimFencesAnotherGatewayThatServesTheConnectionWithoutOne` failed in its setup in 6 of 622 runs, and then blocked its own cleanup.
The first guess was that the client roams back. Moving it again made things worse: 19 of 640, under twice the load. Waiting until the handshake's
last ACK had reached the first gateway gave 1 of 640, and both together 0 of 1,600. At the second gateway, that ACK is an unknown flow, which blocks the SYN until the claim.

## Open

- A custody command that modifies `queue.streams` directly, and has no test, could still put later state into a snapshot.
- The agent restores an outbox file that changed during its transfer with a hard link. On a file system without them, the file stays in `.passvpn-removing`.

## The load of the cluster change tests

The first version required three saturating connections of one customer to progress together. That contradicts the scheduler,
which serves the oldest stream first, so the test was wrong. Its replacement verified each connection while the older ones paused.
It kept the faults, the byte comparison and the 20 rounds, but was less strict in two ways:

1. No stream had to progress beside an older one, so head-of-line blocking would have passed.
2. The next fault could begin before the paused connections had bytes in flight again.

`requireProgress` now requires a 1 KiB echo on a second connection of each device while the whole load runs, and returns only when every
connection has 512 KiB in flight. It also requires a paused connection to receive all its pending rounds, which no earlier version did.
The three tests that use it passed on their first run.
