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
