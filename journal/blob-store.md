# Upload once

## Problem

A push uploaded and stored its body once for each target: 501 MB for an image of 12.5 MB and 40 spacecraft. Only a machine that had the old version could make a short delta.
Others used [block signatures](cluster-jobs.md#deltas-without-a-copy), which took 1.53 MB instead of 65 kB for one changed line of Go. A payload that lacked the base waited for the sender to come back.

## Where the content is

Only the last option was built.

| Option | Objection |
|---|---|
| Files on each gateway, with a protocol of their own | A second mechanism for replication, scrubbing, rebuilding and moves |
| A copy in each shard that has a target | A gateway has replicas of many shards, so it would store the content once for each |
| Chunks in the log of one shard for each customer | That shard takes all of the customer's uploads. Leaders of other shards may have to read over the network |

A stream then refers to a range of a blob, instead of holding bytes. It still counts against its queue and the contact volume, so admission, staging and estimates are unchanged.

## Collection

Jobs are in their spacecraft's shards, and blobs in another. A count of references would be wrong after an override that rewinds one of the two.
So collection marks and sweeps: it fixes a time, reads the records of every shard, and removes the unlisted blobs that nobody has touched since.
A writer touches its blob after it has written its record. Then either the read sees the record, or the removal sees the touch. An override counts as a touch of every blob, because it may have lost one.

## Deltas

The delta format is [unchanged](file-deltas.md). The worker maps its inputs from files, so its own memory does not grow with them: 397 MiB and 31 s for a pair of 2.1 GB.
Its RSS also counts those files' pages, which the kernel can drop: 1.4 GiB for the pair of 335 MB.

A delta may now follow a version that is still queued. The two streams connect in order, but the agent can read the second request first. It therefore waits for a push that installs its base.
That also lets a payload with space for only two copies take both.

## Compression

Once the upload was a single copy, the client's compression was most of the time until a push was saved. An image of 41.8 MB, on 8 cores:

| zstd | MB | s |
|---|---|---|
| Default level | 15.26 | 0.32 |
| Better | 14.62 | 0.67 |
| Best, on one core, as before | 13.78 | 2.79 |
| Best, concurrent, with a window of 1; 2; 8 MiB | 14.44; 14.23; 13.78 | 0.61; 0.83; 2.42 |
| **Best, concurrent, with a window of 4 MiB** | 13.96 | 1.44 |
| Best, in independent frames of 4; 8; 16 MiB | 14.34; 14.26; 13.94 | 0.68; 0.81; 1.30 |

The choice costs 1.3 % of the airtime of a whole file, and none of a delta. Concurrency alone gained little, because each encoder takes four windows at a time, and this file has only two such parts at 8 MiB.

## An absent record is no proof

A model tester used the unchanged programs through restores, overrides and a mixed load with faults. It found no lost or shared blob, and no wrong version. Its four wrong answers all took a missing fact for a negative one.

| Trigger | Effect | Now |
|---|---|---|
| A restore or an override loses the job of an interrupted `push --then` | The repeat ran the command again | The machine's record of that job names its cluster and targets, so `not_found` refuses the repeat until `job show` has said so |
| Such a job is failed in doubt, and the repeat has other options | The same | A target has `is_in_doubt`, which refuses it likewise |
| `job retry` and `job cancel` after a restore | `cancelled`, although the file was installed | A backup marks its pending jobs as in doubt, as an override does |
| A second push with a used `job_id` | It returned the first job. On another target it joined that job, which then reported the first file as installed there | `content_mismatch` |

The mixed load also showed a retry without an effect. A delivered delta was cancelled and retried, the payload lacked its base, and the cancellation stopped the fallback. A retry now revokes that cancellation.

Refusing only after a known restore was rejected: an override of one shard, the limit of the history and a request that is still in flight also give `not_found`.
The cost is one refusal after a push that stopped just before its job was created. The check of the ID reads every shard before a job is stored, as the response already did afterwards.
Two concurrent requests with one ID and different targets could still both be stored, until [the job record](rollouts.md) ordered them.

## Not done

- A second version uploads its whole compressed content. Only the uplink is spared.
- The ELF sections of a file in a pushed directory are not inflated, because its files do not start at multiples of 512 bytes. A Go program there takes a long delta.

The current figures are in [Performance](../docs/performance.md#pushes).
