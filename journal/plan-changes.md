# Changing a large plan without stalling the loop

**Problem.** A week's plan for 3,000 spacecraft has 250,000 contacts. A Raft entry is applied on the same loop that paces
radio frames, so whatever an entry costs is taken from live passes.

**Measured** (`BenchmarkLargePlan`, one run on a shared 32-core EPYC, so the figures are rough):

| Step | Time |
|---|---|
| Validate, merge rows, match IDs and compute the diff for 250,000 contacts | 1.1 s |
| Decode and apply that diff | 250 ms |
| Apply a shift of one contact to that plan | 0.3 ms |
| Uplink volume of one spacecraft over 3 days | 0.8 µs |

**Where to compute.** Logging the operator's request would put the 1.1 s on every replica's loop, and would make ID
matching part of the log format. Instead the gateway that takes the request computes a diff off the loop, and the entry
applies only to the version that it was computed from. After a conflict the gateway recomputes it.

**Indexes.** A map of all contacts by ID would have to be copied for every version. The plan has only one sorted list for
each spacecraft and each station, a diff names contacts by (spacecraft, ID), and versions share unchanged lists.

**Encoding.** The same diff, three alternating runs:

| | Size | Decode |
|---|---|---|
| CBOR with field names | 34.7 MB | 369, 242, 431 ms |
| Varints (chosen) | 11.4 MB | 89, 76, 69 ms |

**Distribution.** Followers pull. A gateway announces only its revision, and remembers the last two views that it announced
to each follower; a follower at any other revision gets its whole part. That needs no shared history, so gateways outside the control group can serve stations too.

**Later.** The remaining 250 ms moved off the loop too; see [scaling](scaling.md#a-large-plan).

## A queue at the leader

**Problem.** Recomputing after a conflict is unfair. With 12 gateways and 240 stations on one machine of 8 cores, 30 simultaneous
merges took 50 and 52 s, and some failed. A repeated request also reported "0 modified" for a change that it had made.

| Option | Assessment |
|---|---|
| Log the request, and resolve it on each replica | No conflict, but a one-contact edit of a full file logs all of it, and ID matching becomes part of the log format. Not built |
| Accept diffs that touch different spacecraft | Pruning and unique IDs make most diffs overlap, and a replacement still starves. Not built |
| The leader resolves requests in order of arrival (chosen) | 1.0 to 2.2 s in six runs. The log still holds only diffs |

A rejected request is logged as a barrier, so a deposed leader cannot reject from stale state. The first version resolved a request
before the seed had been executed; a unit test caught that only now and then.

## The cost of each step

One core of the shared machine; 250,000 contacts, or 20,000 engineers with a device and a token each. Single runs.

| Step | Before | After | Change |
|---|---|---|---|
| Read the CSV | About 1.3 s | 0.46 to 0.57 s | One normalization, no regular expression for plain integers, fewer copies |
| Prepare a new plan | 0.68 s | 0.36 to 0.41 s | Sort within each spacecraft; compare sorted timelines without maps |
| Prepare a one-contact merge | 26 ms | 0.26 ms | Search only for stated IDs, in arrays of hashes |
| Add an account: replica; other gateway | 49; 53 ms | 15; 5 ms | Indexes share a base and have a small overlay; only changed rows are validated |
| Move a shard: replica; other gateway | 34; 9 ms | 0.3; 0.07 ms | The same |

An account still costs a copy of its tables and a count for the quota. The command line now sends contacts in binary, and asks only for
counts: the reply used to repeat the whole plan in JSON. A follower rewrote its whole stored view after every change. It now skips
changes that are not its own, and writes a large view at most every 30 s: the stations' CPU for a one-contact edit fell from 4 to 6 s to 0.6 to 0.9 s in all.

## What the benchmarks did not show

Time from the start of the command until the last node has the plan:

| Version | 12 gateways and 240 stations, idle, on 8 cores | 4 cores for each gateway, 240 passes |
|---|---|---|
| Before | 11 to 16 s | 15 to 17 s (an earlier run) |
| The steps above | 5.4 to 9.5 s, with 40 to 86 elections in four of nine changes | |
| Fragments | | 8.5 s new; 10.4 and 9.0 s shifted; no burst of elections |
| And a memory limit of 800 MiB | | 5.0 s new; 8.0 and 7.1 s shifted |

- **One entry of 11 MB** was copied on the leader's loop for the log and for each follower, into pages that the virtual machine had to fault in:
  0.8 s without heartbeats. A large command is now logged as fragments of 128 KiB, 2 ms apart.
- **The collector.** The plan is 750,000 objects. Under a limit of 400 MiB, collection rose from 4 to 9 % of a gateway's CPU to 17 to 23 %
  once the plan was loaded, and stayed there. The default limit now grows with the fleet. Only the run before that change had profiling on.
- Each checkpoint encoded the plan again. The encoding is now kept.
- In the run with fragments, the four slices that finished their check had no violation and uplink yields of 0.976 to 0.978.
- On machines of 2 cores that the passes already saturated, the same change took 18 to 45 s.

The target of 5 s is reached for new contacts only. Of 7 to 8 s for a shifted plan, the command line and the upload take 2.3 to 2.7 s, resolving 1.3 to 1.8,
committing and applying 1.3 to 1.6, and the other gateways and stations 2. The profiles are flat. A plan without pointers, in one array for each
spacecraft, would shorten every step, but changes every user of `*fleet.Contact`. Not decoding the request on the API's gateway, and the search
for stated IDs only, came after these runs. Later, on 20 gateways that carried 9.8 Gbit/s, one merge of 250,000 contacts took 4.1 s.

## One spacecraft at a time

**Problem.** The profiles were flat, but much of them was cache misses: contacts arrived sorted by time, every step regrouped them, and IDs went
through maps of 250,000 entries. Rollback, never timed before, fetched the old version, coded it on both loops, and returned every contact in JSON.

`854f35d` keeps contacts grouped by spacecraft from the file to the index. Each step by itself, in ms, in three alternating runs on 4 cores of a busy machine:

| Step | Before | After | Change |
|---|---|---|---|
| Read the CSV | 621, 650, 529 | 330, 345, 381 | No global sort; arrays instead of single contacts |
| Resolve new contacts | 499, 555, 570 | 304, 350, 259 | The same, and a Bloom filter for generated IDs (`00ec68c`) |
| Resolve a shift | 670, 765, 587 | 306, 288, 257 | IDs are inherited within each spacecraft |
| Apply new contacts | 204, 202, 162 | 128, 139, 139 | A contact and its rates are one allocation |
| Apply a shift | 357, 327, 334 | 195, 204, 131 | Station indexes are collected while the contacts are in the cache |
| Encode a shift for a gateway | 83, 80, 78 | 110, 110, 68 | No gain: the smaller format needs lookups |
| Encode it for all stations | 668, 942, 693 | 788, 549, 656 | A wrong guess: half the allocated bytes gained nothing clear |

Name references, milliseconds and references to removed IDs cut the request from 10.0 to 3.9 MB, and a shift's diff from 15.2 to 7.2 MB.
The leader now resolves a rollback from its own history, and a dry run is prepared once instead of twice.

End to end, in seconds until the last node has the version: 8 gateways of 4 cores, 50 to 80 % busy with 200 passes of 70 s, and five load machines.
The command ran on a gateway's machine, and the versions took turns. The times of the third new run were lost, because its gateways were deleted before they had written them.

| Change | Before | After | `854f35d` alone, first run on new machines |
|---|---|---|---|
| New | 4.2, 5.6, 5.2 | 3.0, 4.0 | 3.6 |
| Shifted | 5.3, 5.6, 5.9 | 3.6, 3.7 | 3.2 |
| Rolled back | 5.5, 5.9, 6.1 | 2.5, 2.3 | 2.9 |
| Replaced by other contacts | 5.4, 5.2, 6.3 | 4.1, 3.8 | 5.9 |
| `plan rollback` exits | 9.6, 12.6, 10.7 | 1.3, 1.3 | 1.7 |
| `plan show` exits | 3.3, 3.6, 2.8 | 2.8, 2.7 | 3.2 |
| `plan diff` exits | 7.7, 7.2, 7.0 | 5.3, 5.6 | 6.9 |

The last column's run also had more waiting streams. Mean uplink yields of the load machines were 0.976 to 0.981 after, and 0.980 to 0.981 before. Downlink
yields were 0.967 to 0.977, except 0.950 on one machine, and 0.898 on one whose radio lagged; both were new runs. One shard changed its leader during a new run's change.
There was no control run without changes.

Only the third new run finished its drain and its check. Its only violations were eight of P5, whose details were lost too. In the unfinished histories of both
versions, a few of 2,800 datagrams, sent before the first change, had no `datagram_expired` event. The cause is not known.

**Left.** Replicas have the plan after 1 to 3 s, and the last station up to 1.6 s later. Other gateways could get the committed diff before a replica has applied it.
One array for each spacecraft's stored contacts was rejected on paper: a single contact that later versions keep would retain its whole array.
`show` and `diff` still exchange every contact as JSON.
