# Files straight into buckets

## Problem

Every byte for a bucket was first written to three disks, read back, and uploaded. An upload began only when its file's last part had arrived.

## What counts as custody

A file above 16 MiB is several streams. These options differ in when a part may be freed on board. Only the last was built.

| Option | Why not |
|---|---|
| Confirm all parts when the object is complete | A file that does not fit a pass never completes, and a leader's failure repeats a whole file |
| Upload each stream as a part of the file's multipart upload | The manual tells customers to expire incomplete uploads, so such a part is not durable. The agent would have to keep the file until a final answer, which the replicas cannot give while the store is down |
| Store each part as an object, and have the store copy them into the file | Chosen. Such objects already held the parts of files above the downlink limit, with their recovery after a change of leader |

The price is a second write inside the store, and objects that notifications and versioning see. A key that may not delete would keep them for ever, so one `DELETE` of a missing key tests that first.

## Verification without reading the file

The gateways verify a file's SHA-256 before they complete its object, and a copy inside the store passes no byte through them. So each part's header has the hash's state before and after it.
A part is verified alone when it is uploaded, and the join checks that the states form a chain. The agent gets the states from the pass that it already made for the digest.

## Where the bytes wait

The plan was to attach the exporter like a TCP client. It would have cost two more commits for each stream, and a former leader's exporter could have acknowledged a part that the new leader had not listed.
The exporter runs on the leader's gateway anyway, so the leader hands it the buffered chunks, and commits the same two commands as for a client's ACK. A former leader cannot commit them.

It hands over only complete streams. An upload then runs at the store's speed and not the radio's, and can be repeated from memory.

## Found on the way

- A file whose parts had all left the inbox got no `stored` event if its leader died between the object's completion and the event. That was rare before, and is now the usual path.
  The event's record now has the key that the object's metadata names. `TestLeaderThatDiesBeforeTheEventOfAJoinedFileLosesNoEvent` kills the leader there.
- `bucket remove` during a download now strands parts. It gives an event with the directory to copy.
- The first version buffered a stream only from its first byte, and stored it whole after a stall. With a backlog, 81 % of the bytes then went to the replicas: the link sends a stream's header, or its first segment, long before the rest.
  A buffer now starts at any offset, and the exporter reads the start from the log. That left 28 % in the same run with files of 1 MiB, of which over half were expedited files and first segments.
- On a busy machine, a pass without a backhaul left gaps at its recorder. While the modem's report of lock was overdue, the station dropped segments that its hop had acknowledged; while the recorder's receipt was overdue, it kept them in its own memory.
  Nothing repeats them before a pass with a backhaul. They now wait for the gate and for the recorder (`TestPausesAtASiteWithoutABackhaulLeaveNoGapInItsRecording`).
- A file whose lifetime ended during a slow upload was reported `expired` with no byte in doubt, and then appeared in the bucket. A cancellation did the same. The read limit was committed only after the upload,
  which saved a commit's delay and broke the rule that no byte leaves above that limit. The offer now waits for it. A cut from the spacecraft also stores the buffer first, so a file that arrived in time does not expire.
  An export from the replicas had the same fault, since it reads without a connection or a read limit. A commit before each such export was not worth its cost: every complete inbox stream now counts as in doubt when it is cut.

## Speed

16 files of 256 MiB through the real agent at 1.6 Gbit/s, into the benchmark's store over HTTP, on 8 cores of a busy machine. Data was in memory. The rate includes about 1.3 s before the first byte and after the last.
Costs varied by a third between runs of one version, so only the alternated rows compare.

| Version | Mbit/s | Three gateways, s/GB | Spacecraft, s/GB |
|---|---|---|---|
| To the replicas only, without any export | 1,506 | 9.0 | 5.1 |
| Direct, with MD5 and a buffer for each upload | 1,338 | 6.3 | 5.9 |
| Without those (MD5 was 31 % of the leader's profile), and with a handle's input in blocks (13 % of the spacecraft's) | 1,480 | 4.3 | 4.1 |
| The same, with the spacecraft on one core; alternated with the next row | 1,079, 1,166 | 6.4, 5.8 | 5.4, 4.8 |
| The agent writes three streams at once | 1,400, 1,449 | 5.9, 5.6 | 4.8, 4.7 |
| It starts a second stream, for 1 MiB only. This is kept | 1,481 to 1,493 | 5.2 to 5.4 | 4.4 to 4.5 |
| The same, with 400 files of 8 MiB | 1,467 | 4.7 | 4.7 |
| The same, with all nodes and the store on one shared disk | 1,065 | 6.0 | 4.8 |

Three unlimited streams could fill a small inbox with parts of which none is complete. The spacecraft peaked at 387 MiB; a heap profile had 100 MB of bytes that were released and read ahead.
Over HTTP the gateway hashes a part twice, to verify it and to sign its chunks, at 0.9 s/GB each. Over HTTPS the cipher replaces the second; that was not measured.

`TestLargePassWithoutABackhaulReachesTheBucket` with `-largepass.mib 9216` recorded 9.7 GB in 50 s of a pass, and had them in the bucket 12.9 s after the backhaul returned. No byte of a file went to the replicas.
