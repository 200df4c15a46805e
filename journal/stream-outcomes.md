# True outcomes without a link

Written after the fact. Only the chosen design was built. [Custody reports](custody-reports.md) covers the exchange that settles an outcome.

## Problem

A deadline or a cancellation often comes in a gap. The ground then cannot know whether the last bytes of the previous pass reached the payload.
A sender that is wrongly told "expired" sends the command again, and it runs twice.

## Options

| Option | Assessment |
|---|---|
| Report the last confirmed offset at the deadline | Wrong whenever a report was lost at LOS. Without the `unconfirmed` state, [the simulator](simulator.md#mutations) fails at seeds 1 and 3 |
| Always wait for the spacecraft | True, but a stream that was never transmitted has no outcome until the next two-way pass |
| Keep the highest transmitted offset in memory | A new leader does not know it |
| Commit a send limit before transmitting (chosen) | Bytes above it expire at once. Bytes below it are `unconfirmed` until the spacecraft commits the cut |

The cost is a commit ahead of the radio. Under saturating ingest those commits waited behind bulk writes, and [the uplink idled](storage-speed.md).
A limit further ahead tolerates slower commits, but puts more bytes in doubt.

## What failed

The simulator found the first two ([bugs 2 and 3](simulator-bugs.md)), and [an audit](promise-audit.md) the third.

- A cut downlink reported 0 bytes delivered and 0 in doubt, while the client had 122,671. Only the uplink had an in-doubt range.
- The spacecraft's final offset was taken as exact. A boot from an old disk reported fewer bytes than the payload had. Everything up to the send
  limit is now in doubt if an earlier boot could have received it (`5c9ffa1`).
- A refused connection ended `failed`, blaming the payload, because the spacecraft's report of its own RST came before the rule for `cancelled`.
