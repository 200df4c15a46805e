# Cost of the fixes

**Question.** What do the bug fixes after 73b1aa6 cost in the field and standard workloads?

**Method.** Each commit ran its own `passvpn-bench`, with `--live-commands`, `--heap-mib 2048` and a tmpfs as `--spacecraft-data-dir`.
The runs of a batch ran at the same time on a virtual machine with 32 AMD EPYC cores and one disk, pinned to separate cores: 16 each in batch 1, and otherwise 8.
Fixes were still being added, so each batch has another commit. Every run in the table was valid, with no violation and no connection reset.
Yields are means, with the worst pass in brackets.

| Batch | Workload, seed | Commit | Uplink yield | Downlink yield | Command; live command p99, s | Failover stall, s | Save p99, s | CPU, s/GB | RSS; with the drain, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Field, 102 | 73b1aa6 | 0.9848 (0.979) | 0.9624 (0.919) | 0.13; 0.65 | 2.38 | 0.13 | 54.0 | 554; 702 |
| 1 | | 941d0f9 | 0.9845 (0.979) | 0.9616 (0.920) | 0.33; 0.44 | 1.97 | 0.13 | 56.2 | 526; 656 |
| 2 | Field, 102 | 73b1aa6 | 0.9844 (0.980) | 0.9602 (0.914) | 0.25; 0.81 | 2.67 | 0.56 | 53.7 | 502; 502 |
| 2 | | c1ac937 | 0.9841 (0.980) | 0.9590 (0.915) | 0.55; 0.82 | 4.07 | 0.46 | 55.2 | 535; 586 |
| 2 | Standard, 411 | 73b1aa6 | 0.9843 (0.981) | 0.9799 (0.977) | 45; 0.29 | 1.59 | 0.15 | 38.1 | 445; 453 |
| 2 | | c1ac937 | 0.9838 (0.980) | 0.9796 (0.975) | 45; 0.27 | 1.49 | 0.14 | 40.4 | 440; 440 |
| 3 | Field, 412 | 73b1aa6 | 0.9847 (0.979) | 0.9586 (0.911) | 0.64; 0.68 | 2.27 | 0.38 | 57.3 | 445; 591 |
| 3 | | ed53949 | 0.9839 (0.980) | 0.9552 (0.893) | 0.43; 0.73 | 3.04 | 0.34 | 59.2 | 459; 607 |
| 3 | Field, 413 | 73b1aa6 | 0.9842 (0.979) | 0.9598 (0.918) | 0.52; 0.68 | 2.89 | 0.49 | 55.7 | 482; 550 |
| 3 | | ed53949 | 0.9841 (0.979) | 0.9564 (0.905) | 0.69; 0.77 | 2.31 | 0.42 | 59.0 | 553; 608 |
| 0 | Field, 401, first 120 s | 73b1aa6 | 0.9838 (0.979) | 0.9633 (0.924) | 0.10; 0.23 | 0.76 | 0.18 | 69.5 | 423; 454 |
| 0 | Standard, 401, first 120 s | 73b1aa6 | 0.9821 (0.975) | 0.9783 (0.973) | 0.29; 0.23 | 0.81 | 0.03 | 52.0 | 421; 423 |

- **In all five pairs**, the fixed code took 3 to 6 % more CPU time, and its mean yields were lower: by up to 0.0008 on the uplink, and 0.0034 on the downlink. The causes were not traced.
- **Memory exceeded the target of 512 MiB** in three of four field runs, against one of four for 73b1aa6. On 8 cores it was 14 to 71 MiB higher, and on 16 cores 28 MiB lower. No heap profile was taken.
- **The failover stall** was longer in two pairs and shorter in three. Each run's longest was a download.
- **Seed 102** kept the promises twice. An earlier version had broken P3 in the field workload on machines that were at most 17 % idle. These cores were over 40 % idle, so that condition was not repeated.

## Alternating runs

73b1aa6 and 733a6d77 ran alternately on an otherwise idle machine of that type, with the first 120 s and the drain of seeds 501, 502 and 503.
In each run, the standard and the field workload had 16 cores each. All twelve were valid, with no violation and no connection reset. Cells list the three seeds.

| Figure | Standard, 73b1aa6 | Standard, 733a6d77 | Field, 73b1aa6 | Field, 733a6d77 |
|---|---|---|---|---|
| Uplink yield, mean | 0.9833, 0.9825, 0.9829 | 0.9835, 0.9830, 0.9827 | 0.9823, 0.9828, 0.9840 | 0.9837, 0.9829, 0.9840 |
| Uplink yield, worst | 0.981, 0.979, 0.977 | 0.978, 0.975, 0.977 | 0.976, 0.978, 0.981 | 0.980, 0.980, 0.979 |
| Downlink yield, mean | 0.9801, 0.9794, 0.9801 | 0.9796, 0.9807, 0.9788 | 0.9638, 0.9645, 0.9654 | 0.9630, 0.9663, 0.9665 |
| Command delay p99, s | 0.29, 0.26, 0.28 | 0.28, 0.26, 0.27 | 0.08, 0.07, 0.08 | 0.09, 0.08, 0.08 |
| Live command delay p99, s | 0.15, 0.09, 0.16 | 0.10, 0.13, 0.09 | 0.20, 0.21, 0.27 | 0.17, 0.18, 0.73 |
| Failover stall, s | 0.62, 0.67, 0.69 | 0.55, 0.76, 0.63 | 0.89, 0.99, 1.72 | 0.82, 1.28, 1.33 |
| CPU, s/GB | 52.3, 48.4, 49.8 | 50.6, 51.4, 47.5 | 69.3, 68.6, 67.9 | 69.8, 70.5, 66.0 |
| RSS with the drain, MiB | 421, 421, 422 | 423, 424, 424 | 421, 437, 421 | 492, 530, 582 |

Only the memory in the field workload's drain is clearly worse on all three seeds, by 71 to 161 MiB. These runs show no difference in CPU time or mean yield beyond that between seeds.

5bd121dc, which has further fixes of the link, then ran seed 501 once in the same way. Both workloads were valid, without a violation.
The standard one yielded 0.9814 up and 0.9807 down, and the field one 0.9835 and 0.9647. That standard uplink yield is below all six above; the cause was not traced.

73b1aa6 and 8268031c ran seeds 701, 702 and 703 in the same way. All twelve runs were valid, without a violation.

| Figure | Standard, 73b1aa6 | Standard, 8268031c | Field, 73b1aa6 | Field, 8268031c |
|---|---|---|---|---|
| Uplink yield, mean | 0.9828, 0.9832, 0.9824 | 0.9823, 0.9828, 0.9822 | 0.9841, 0.9839, 0.9840 | 0.9829, 0.9837, 0.9828 |
| Downlink yield, mean | 0.9806, 0.9787, 0.9787 | 0.9788, 0.9791, 0.9780 | 0.9664, 0.9655, 0.9647 | 0.9657, 0.9634, 0.9634 |
| CPU, s/GB | 51.3, 56.9, 50.5 | 62.0, 52.1, 48.5 | 70.2, 79.5, 72.4 | 80.9, 76.0, 68.5 |
| RSS with the drain, MiB | 421, 422, 420 | 426, 425, 424 | 489, 466, 509 | 559, 562, 567 |

The mean uplink yield was lower in all six pairs, by 0.0002 to 0.0012, and the field workload's drain took 58 to 96 MiB more. 8268031c's run of seed 701 had a contended host.

## Two fleets on three gateways

The first 120 s and the drain of seed 601 ran once for each commit, with all nodes and clients on one otherwise idle machine of 32 cores (another for each run), and `--heap-mib 16384`.
**Both runs were invalid**, because the runner was saturated: one of its timers fired 405 ms late with 73b1aa6, and its ground network missed 838,601 packets with b2624549. So they show that [old-1](bugs/old-1.md) remains possible, but not whose delay each violation was.

| Commit | P3; P5; order violations | Uplink yield | Downlink yield | Save p99, s | CPU, s/GB | RSS; with the drain, MiB |
|---|---|---|---|---|---|---|
| 73b1aa6 | 7,272; 0; 0 | 0.980 | 0.37 | 8.5 | 124 | 1,424; 2,391 |
| b2624549 | 6,419; 3; 1 | 0.977 | 0.30 | 6.8 | 152 | 1,411; 2,482 |

Neither lost or repeated a saved byte. The P5 violations include an expiry that was not reported within 10 s, and 84 of 427 datagrams that vanished, which the missed packets may explain.
One command was accepted 0.2 s before a push that had begun earlier. None was traced in these runs; [later ones](overload-violations.md) found causes for each symptom.

## Real gaps

A load of 201 tasks with real tools crossed gaps of 70 and 150 minutes at 8f2e54ec, one of 100 minutes at each of 733a6d77 and b2624549, and one of 17 minutes at 71f67837. Each ran once, and no task had a problem.

## Not measured

- Five more pairs of 120 s runs (022fb56 on seeds 401 to 403, and 73b1aa6 on 402 and 403) hit a timeout of 400 s, and left no report. That timeout was too short: batch 0 took 394 s with its drain.
  The first of them also waited 2,140 s in total for the host's CPUs, and the later ones probably ran beside their predecessors' processes.
- A first run of two fleets (5bd121dc) left no report: a timeout of 590 s ended the drain.
- No other row of [scaling](../docs/scaling.md) was repeated.

## Earlier figures

Before 73b1aa6, three other seeds had these figures, each run on its own machine of 8 cores.

| Figure | Field | Target | Standard | Target |
|---|---|---|---|---|
| Uplink yield, mean | 0.985, 0.985, 0.984 | 0.97 | 0.984, 0.984, 0.984 | 0.98 |
| Uplink yield, worst | 0.977, 0.981, 0.980 | 0.95 | 0.981, 0.980, 0.980 | 0.975 |
| Downlink yield, mean | 0.959, 0.960, 0.959 | 0.94 | 0.980, 0.978, 0.978 | 0.975 |
| Downlink yield, worst | 0.913, 0.906, 0.904 | 0.88 | 0.977, 0.973, 0.971 | 0.965 |
| Command delay p99, s | **0.52, 0.48, 0.47** | 0.15 | **38, 29, 37** | 0.3 |
| Live command delay p99, s | **0.78, 0.48, 0.50** | 0.4 | 0.10, 0.14, **0.17** | 0.15 |
| Uplink idle at a gateway fault, s | 0, 0, 0 | 0.1 | 0.02, 0.03, 0.02 | 0.1 |
| Failover stall, s | **3.2, 3.7, 3.4** | 2.7 | **1.8, 1.4, 1.7** | 1.0 |
| Save latency p99, s | 0.19, 0.17, 0.24 | 0.02 above its round trips | 0.012, **0.022, 0.031** | 0.02 |
| Gateway RSS, MiB | 455, 494, 469 | 512 | 460, 462, 448 | 512 |
| Gateway CPU, s/GB | 62, 59, 61 | | 37, 49, 49 | |
| Handover stall, s | 0, 0, 0 | 0.1 | 0, 0, 0 | 0.1 |
| Late forwarding, s | 0, 0, 0 | 0.25 | 0, 0, 0 | 0.25 |
| Violations; connection resets | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
