# kernel-6: two overlapping uplink-only stations halve the uplink

Closed by [the assignment of the uplink](../uplink-assignment.md). The rest of this page predates that.

Status: open. **Found by** a model tester of the core.

**Symptom.** Without a fault, 3.3 of 5 admitted MB arrived. One station alone delivers all.

**Cause.** The leader tells a station to stand by only once the spacecraft has selected another, which needs a downlink. Both transmit the same bytes, and share one receiver.

**Failed attempt.** The station that is not the leader's carrier stood by whenever no route was two-way. Bytes of 5,000,000 at the payload, one run each on the executables:

| Fade for the whole pass, with lock | Both transmit | One stands by |
|---|---|---|
| None | 3,329,536 | 5,000,000 |
| Second station | 3,329,536 | 5,000,000 |
| First station | 3,083,776 | 85,504 |

Nothing tells the ground which station is heard, so the attempt wastes a pass that now carries over half of the upload. It was not kept.

**Options that were not built.** Standby only above half of the pass's volume has the same loss for a backlog of several streams. Alternating stations leave gaps that stall a stream.
Different parts of one stream exceed the 2 MiB that the spacecraft buffers out of order. Different streams for each station would fill the pass, but not for a single upload.

**Test.** The expected failure `kernel-6`. `--fade=gs-01` gives the last row.
