# One event loop for each node

**Problem.** State machines without I/O can be simulated, but in a distributed system most bugs sit in the wiring between them:
retries, leader changes, timers, the order of callbacks. A simulator that replaces the wiring does not test it.

**Options considered** (on paper; only the second was built).

1. A goroutine for each Raft group and link, with channels. Uses all cores, but needs a second, simulated wiring.
2. One loop for each node, with `Post`, timers and `RunInBackground` behind an interface. The production wiring then runs on a virtual loop unchanged.
3. `testing/synctest`. It gives virtual time, but not a reproducible order of goroutines.

**Why 2 is fast enough.** The loop does per-frame work only for AES-GCM (about 0.5 µs for a full frame) and one copy. Checksums,
disk writes, TLS and netstack run elsewhere. A gateway's share of the fleet is about 40,000 frames a second.

**Calls to leaders.** Every open stream has a waiting call. Repeating each on a timer would cost traffic in proportion to idle
streams, so `rpc` numbers the messages of each connection instead, and repeats calls only after a gap or a change of leader.
