# Bounding a follower's lag

## Problem

A leader commits with its faster follower, and nothing limited the lag of the other. When the leader or the faster follower failed, the shard could commit
only after the slower one had caught up. That took 9 s [with a slow disk](downlink-pass-through.md#refusals-behind-a-lagging-follower), and 19 s
[on overloaded gateways](scaling.md#ten-fleets-on-separate-machines), against a target of 1.5 s.

## Design

Large payloads already wait outside the log, so the throttle is one more condition there. [docs/storage.md](../docs/storage.md#follower-lag) has the rules.
These simpler rules were rejected on paper:

- **A limit in seconds.** The stall is the time to catch up, not the age of the oldest missing entry. In 0.3 s at 300 MB/s, a disk of 45 MB/s falls 2 s behind.
- **A limit for each group.** All groups share the follower's disk, so the stall would grow with their number. It still grows with the number of gateways that lead its groups.
- **Ignoring a follower that is far behind.** Under saturating load, one that is as fast as the others would never catch up after a restart. Its initial lag is excused
  instead, and the excused amount shrinks by a third of what it writes.
- **Ignoring a follower that has been the slowest for some seconds.** Of two healthy followers one always is. The share of time in which it throttles tells a slightly slower follower from a defective one.
