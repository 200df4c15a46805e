# A checker that sees only the outside

## Problem

The promises are about what clients and payloads experience, but several depend on state that only a gateway has: the bytes in a
queue, the credit outstanding, the moment a byte was saved. A checker that read those from the nodes would share their mistakes.
This one was written from `docs/guarantees.md` and `docs/internals/custody.md`, without reading the implementation.

## Choices

- **Refusals are judged against an upper bound.** Acknowledged minus delivered bytes is too low: credit is reserved before it is
  used, and a gateway hears of a delivery only over the link, perhaps one pass later. So the checker adds the largest credit that
  the rules allow, and releases bytes after 2 s of two-way link. The cost: a refusal that comes up to 4 MiB too early for each
  sending stream goes unnoticed. A second rule uses a lower bound, to catch a queue that never refuses.
- **Counters are sampled with exact stall ends.** A sample for each read would be about a million records a second at 10 Gbit/s.
  A fixed timer would blur stalls by its period, and the targets are as low as 0.1 s. The writer keeps the last update before a
  pause and the first after it, and one for each 25 ms between.
- **A lost datagram is not backlog.** Read literally, it is never delivered and would keep every later pass scored as busy.
- **A pull is backlog once its request has an uplink,** and not once it arrives. Otherwise holding back requests would raise the
  downlink yield.
- **Deliveries of up to 16 bytes do not end a stall,** because the spacecraft sends such bytes to keep a paused stream alive.
- **P5 is not a speed test.** A pass counts as skipped only below a quarter of its volume; yield reports the rest.

## Known gaps

Frames are encrypted, so the radio cannot tell new bytes from retransmissions. The handover stall is therefore the radio's idle
time, with the halt at the payload reported beside it. The radio also cannot see what a station forwards to a gateway, so a
history checks P2 upward only.

## Measurements

One core generates and verifies row content at 2.4 GB/s, both steps together. A synthetic history of 100,000 rows and 5 million
records (316 MB) is checked in 15 s. Each figure is from one run on a busy machine.

## A false P2 violation on two cores

Three of twelve runs of the heaviest short scenarios on two cores reported writes rejected 0.25 to 0.8 s after LOS. The checker dated each write by when the radio read it, and the radio process was that far behind. The radio now records how long the write was in transit, and the checker applies the same 0.25 s to the time of the write. At a pause it still counts arrivals, and forwarded frames are still dated by the radio.

## Order violations on a loaded machine

One `make test` beside heavy builds reported three `syn_order` violations. Two connections were accepted 0.29 and 0.40 s before an earlier one, the second in `wrong-plan`,
which restarts no node. One SYN overtook another 0.86 s after a scheduled restart. Their histories were not kept, so the causes below are inferred.

The runner took the time of an acceptance in that connection's goroutine, and the checker allowed 0.25 s for scheduling. With all scenarios confined to six busy cores, that time lagged
the handshake by over 0.25 s more than 100 times in each of two runs, and by about 3 s. Dated by the arrival of each handshake's last ACK, and with no tolerance, those 36 scenario runs had no inversion.
Nor had 12 runs of the two scenarios that failed. The runner now records that time, and the tolerance is gone.

The 0.5 s in which SYNs may be out of order counted from the start of the spacecraft's process, which a slow start can outlast. It now counts from the payload's reconnection, which the runner records.

## Removing the exemptions

Three planted bugs left every scenario valid: no fsync at all, every datagram discarded, and most datagram expiry events dropped.

| Exemption | Rule now |
|---|---|
| `failed` after any spacecraft restart | Only after a disk fault. On histories from before the rollback counter, this finds 27 streams in the short `payload-outages` |
| One event stood for any number of refusals or expiries | The sum of the counts must cover all, and may not exceed the datagrams that are missing |
| Refused traffic could arrive after a loss of quorum | Never, not even as an empty connection |
| Any refusal was right while any gateway was partitioned, or until both of two overlapping faults had ended | Only for that gateway's clients, or while two gateways cannot vote |
| No time bound ran while one gateway was down | They stop only for 10 s at each end of the fault |
| One byte made a downlink pass used | A quarter of its volume, as upward |
| Any datagram could vanish | At most twice what loss explains, plus a quarter of all, plus 5. Queued datagrams share frames, so a binomial bound would raise false alarms |

**No fsync.** SIGKILL keeps the page cache, so the runner needed a real loss of unsynced bytes. Zeroing the pages that `cachestat` calls dirty was
rejected untried: a dirty folio also holds bytes that were synced earlier. A block device that drops writes needs root. The runner instead gets a seccomp
notification of each fsync, notes the file's size, and truncates to it after the kill. The build without fsync then has 67 violations of P1 in the short `power-loss`.

**Mutations.** Each is a few statements at the start of a named function, applied by `go build -overlay`, so it survives edits to that function's body.
Nine of the first ten were detected at once. Removing the predecessor of each stream changed nothing that the short `payload-outages` shows, so
no scenario is known to cover that mechanism. The planted bug for connection order is in the dial queue instead.
