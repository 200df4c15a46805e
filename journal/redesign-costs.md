# What the redesigns against losses cost

## Speed

Release 0.3 and f5697316 ran alternately, three times each, on an otherwise idle machine of 32 AMD EPYC cores. The load was the first 100 s of the field workload
(seed 7101, `--live-commands`) with its faults and drain, `--heap-mib 4096`, and the spacecraft's data on a tmpfs. All six runs were valid, with no violation.

| Figure | 0.3 | f5697316 |
|---|---|---|
| Uplink yield, mean | 0.9823, 0.9818, 0.9810 | 0.9824, 0.9818, 0.9814 |
| Uplink yield, worst | 0.976, 0.978, 0.973 | 0.974, 0.978, 0.977 |
| Downlink yield, mean | 0.964, 0.966, 0.966 | 0.966, 0.963, 0.965 |
| Save latency p99, s | 0.124, 0.122, 0.128 | 0.123, 0.128, 0.133 |
| Gateway CPU, s | 181, 176, 178 | 172, 181, 184 |
| Gateway RSS, MiB | 420, 423, 414 | 422, 420, 423 |

The ranges overlap in every row.

The whole field and standard workloads ran once each on 6d2b69c0, and were valid; [another page](earlier-figures.md) has their figures. The standard workload's worst uplink yield was 0.83, against 0.98
on another seed with preloading, and its mean 0.9798 against 0.984. That workload has a very first pass without a backhaul, which only preloading carried. That is the probable cause; this run's history was not searched for it.
The deletion closed preload-1 and preload-2, and removed 176 lines.

## Size

The plan was for the live code, without the frozen copy, to become 3,000 lines shorter. It became about 550 shorter, and about 490 of those are the xz filters and preloading.

| Change | Expected net lines | Actual |
|---|---|---|
| Revision branches and one restart mechanism | -1,100, and the branches | -1,144 |
| Pulls | -1,050 | -70: unfinished pulls of earlier releases need an importer, and the outbox and bucket fixes added code |
| Recovery | -350 | +579: `control` replays old logs with its live code, and overrides without stations still need the deployment directory |
| Jobs | +50 | +306 |
| `proxy`, opens and the edge's independent bugs | about 0, without the independent bugs | +341 |

The estimates came from reading, and counted only the classes. They left out the independent bugs, the new simulator faults, and the migrations that stored data needs.
A sweep with `deadcode`, `unused`, `unparam` and a search for duplicates found only 55 more lines.
