# When the agent may delete a file

## Problem

The inbox's FIN confirmed one stream at one moment. The agent added up such confirmations, over days, and then deleted the file. Model testers lost files in four ways:
a bucket's lifecycle rule removed parts in a gap, parts expired from the inbox, a restore emptied the inbox while the payload was off, and the bucket changed between two parts.
Two earlier repairs each covered one cause: a generation in the FIN for restores, and a limit of seven days on the agent's record, measured with the payload's clock.

**Invariant.** The agent deletes a file only when the ground has all of it, now.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Send old parts again | A file that needs several passes never completes, and a rule can remove a part after any time |
| Change the FIN's generation whenever the ground loses a part | It would help agents of 0.4, but only if the ground notices before the last FIN, and it lists every 30 s. It repeats every file in progress, and says nothing to a payload that was off |
| Keep a replicated list of each file's parts | It says what the store should have, not what it has. Without a bucket, the gateways parse no header |
| Withhold the last part's FIN until the file is whole | The state machine sends that FIN, so replicas of 0.4 would diverge, and there is no last part when streams are reordered |
| A query on a new port | A spacecraft of 0.4 would queue it behind all normal files |
| A query on the port for reports, whose FIN follows the answer | Chosen. The state machine and the spacecraft treat it like any open stream |

## The answer

The agent names each part by its stream's number, which the spacecraft already told it for [receipts](../docs/internals/edge.md). The ground looks each up, so a stream that it does not know is missing.

A delivered part has gone either to `receive --remove`, which now has custody, or to a bucket, which does not count. The stream does not say which.
One record for each customer and spacecraft, which is never evicted, has the latest opening time of a part that went to a bucket. Any delivered part up to that time must be in the listing. The error is a repeat, never a loss.

A file with a part in a bucket is saved only once its object exists. A consumer may remove that object at once, so a record of the transfer says that it was created, and the object is only the fallback after that record's eviction.
The same record stops leftover parts from creating the object again.

Whole files need no query if their FIN is under a minute old. A restore within that minute is like one just after the deletion.

A payload that is off in every pass cannot learn what the ground has now. It gets the answer of the last pass from a receipt: see [files2-1](bugs/0.4-files2-1.md), and [what it does with that](sent-files.md).
Accepting the receipts' generation instead needs no change on the ground, but says nothing of parts in a bucket. A stream from the ground to the agent would need a sender, a queue's space and a new request.

## Streams that the spacecraft does not name

Behind a NAT, or with UDP blocked, the agent gets no key from the spacecraft. Only the ground can then supply it, and only the bytes before the FIN pass a NAT, a firewall and a spacecraft of 0.4.
But an agent of 0.4 takes any change of those bytes for a restore, and would repeat a large file for ever. So the ground must know which agent it has.

| Option | Why not |
|---|---|
| Infer presence from the generation and the age | Built first. It missed a cancellation and a stopped clock, and could renew nothing: [outbox2-2](bugs/0.4-outbox2-2.md) |
| Six more ports, whose streams get the key | A firewall that blocks UDP probably blocks them too, and a spacecraft of 0.4 would ignore their priorities and lifetimes |
| A flag in the stream's header | With a direct export, the header has left the leader before the FIN is due |
| A search of the inbox by header | It cannot find the parts that `receive --remove` has taken |
| A request on the port for reports, kept in the payload's record | Chosen. A report of 0.4 ends it, and a confirmation without a key repeats it, as after a restore |

The streams of a gap are opened on the ground before the request is applied, so the choice is made at the FIN. The leader therefore sends the FIN of every inbox stream, as it already did after a restore.
If a stream still overtakes the request, it has no key and counts as missing. The error is a repeat, never a loss.

## Found on the way

- The export's property test lost a `stored` event: its commit failed, a rule removed a part, and the rest then looked like a repeat of another transfer. Objects now name their transfer.
- If a NAT changes the agent's source ports, the spacecraft names no stream, and every part is missing for ever. The agent would have repeated the file in a loop. The first repair sent it once and kept it for good, which 0.4 had not done: see [files2-2](bugs/0.4-files2-2.md).

## Cost

- One more small stream, with its `delivered` event, for each large file, and further ones while its join lasts. Files that wait at the same time share a query.
- A large file, a hidden one, and one that was confirmed while its agent was off are deleted only in or after a two-way pass. While a store fails, a file with a part in it stays on board.
- An agent of 0.4 sends no query. For it, the gateways only report a part that leaves the bucket, if the leader that listed it notices.
