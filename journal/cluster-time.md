# Cluster time

**Problem.** Deadlines delete data and pass ends stop transmitters, so one wrong wall clock must move neither, even with a gateway down.

**Options** (compared by reasoning; only the last was built).

- The control leader's wall clock: one wrong clock decides.
- The median of the reachable wall clocks: with one of three gateways down there is no median.
- Monotonic time plus an offset that slews only toward a majority that agrees within 100 ms, and otherwise holds over.

A restarted gateway prefers its peers' cluster time to any wall clock. Without that, a restart with one gateway down and one clock wrong would leave it without time.

**Wrong guesses**, both found by tests in virtual time.

- "The better of two samples hides a slow first connection." Probes go out every 50 ms, so several wait for the same
  connection and have the same bias: with a 600 ms connection setup, a station was 270 ms ahead. A sample now counts only if
  its probe left after the previous reply arrived. The error in that test is under 1 ms.
- "No majority means holdover." A healthy start reported holdover at 50 ms, while a peer's samples were being replaced. Holdover is now reported after 5 s without a reference.

**Limit.** Cluster time is not stored. After a restart of all control gateways it comes from the majority of wall clocks,
so it can go back if most of them did. With two gateways up that disagree, it waits for the third.
