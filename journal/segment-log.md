# Segment log

## Problem

Queues hold gigabytes for hours, and a gateway has 512 MiB of memory. etcd's Raft clones every proposed entry, and a state machine that
stores payloads itself writes each byte twice.

## Choice

Payloads travel and are stored beside their entries, in one log for all groups, and the entry's index names them on every replica.
One writer shares each 2 MiB batch between groups. The alternative is a separate file and sync for small records. It would save a small commit one batch
(about 5 ms at 400 MB/s), but replay must then merge files and handle gaps. It has not been measured; [storage-speed.md](storage-speed.md) has the later work on latency.

## Measurements

`go test ./internal/replication -run '^$' -bench .`, one replica on a virtual disk that takes about 400 MB/s. The load average was above 100 on 32 cores, so
latencies are pessimistic. Commit figures are the range of three runs.

| Load | Result |
|---|---|
| 256 KiB payloads, 32 in flight | 378 to 409 MB/s |
| 100 bytes, 1 in flight | 0.77 to 1.08 ms for each commit |
| 100 bytes, 256 in flight | 60,000 to 72,000 commits a second |
| Start to first commit, with 4 GiB in 64 KiB payloads, warm page cache, no custody state | 148 ms (mean of three) |
