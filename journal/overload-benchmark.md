# Measuring overload

**Problem.** Past its knee a gateway went silent for up to 46 s, and no scenario showed it. The checker also took every refusal for overload
as wrongful, so a gateway that shed load correctly could not have had a valid run.

## Decisions

- **The load is one stream for each write a second.** TCP merges the writes that wait. With ten writes a second on each stream, a gateway that is
  0.4 s late would serve four times the load without refusing anything. At one a second, merging starts only where refusals do.
- **Saturation is the busy share of the gateway's CPUs in `/proc/stat`,** not the gateway's own CPU time. That includes interrupts and other programs,
  so the rule also holds on a shared machine. A gateway that waits for its disk is not saturated, and its refusal is wrongful.
- **Each `overloaded` event is judged,** not only zero windows of 10 s. Otherwise a gateway could refuse a light customer for 9 s at a time.
- **A share is computed from the workload's schedule,** plus what waits. A refused stream keeps offering its writes, or refusing a heavy customer would
  make it a light one. The tolerance of 0.75 is a choice: shares are divided on each gateway, and merged writes overstate capacity.
- **Goodput is compared with the peak so far.** Against the peak of the whole run, the phase at 1 times capacity would fail whenever merging lets a later one serve more.
- **Elections are read from `status`,** which 0.3 has too. It misses an election that the same leader wins.

## Wrong guesses

- *The knee of 15,000 to 20,000 writes a second is the capacity.* At a base rate of 15,000, 0.3 served all 60,000 writes of the fourfold phase by merging them,
  with waits of 5.8 s. It collapsed only when a gateway was killed. The default is now 20,000.
- *A change of leader more than 10 s after a restart is an election.* The restarted gateway gets its groups back later than that. Changes to it are left out.

## 0.3

b8dda244 on three gateways of one core, with five more cores for the rest. One run, seed 1, base rate 20,000.

| Phase | Offered a second | Goodput | Of the peak | CPU | Longest wait | Command p99 |
|---|---|---|---|---|---|---|
| Before | 2,212 | 2,213 | | 0.41 | 0.02 s | 0.02 s |
| 1 times | 20,400 | 20,570 | 1.00 | 0.67 | 0.26 s | 0.20 s |
| 2 times | 40,044 | 40,312 | 1.00 | 0.91 | 7.5 s | 2.2 s |
| 4 times | 71,678 | 45,980 | 1.00 | 0.90 | 12.0 s | 5.0 s |
| One gateway down | 80,028 | 2,830 | 0.06 | 0.91 | 11.5 s | 51 s |
| Gateway back | 78,938 | 12,680 | 0.28 | 0.93 | 5.0 s | 44 s |
| After the fall | 13,991 | 49,227 | | 0.89 | 21.0 s | 32 s |

The waits leave out the 10 s after the kill and the restart, and the last one ends with the workload. Latency was not normal 20 s after the fall.
The run had 44,897 violations of P3, 30 refusals within a share and 2 leader changes. Yield was 0.98 up and 0.71 down.
At a base rate of 15,000 it had 9,507 violations of P3, and 0.33 of the peak with a gateway down.
