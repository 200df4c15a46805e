# A returning gateway that needed 251 snapshots made the cluster lose its groups

Closed by [overload control](../overload.md). The rest of this page predates that.

This page describes release 0.3. [A later decision](../overload.md) closes what it leaves open.

Status: open. The likely causes are fixed, but gateways that lack CPU time still lose their leaders in that benchmark.

Found by a model, in a benchmark with 100,000 open streams.

- **Symptom.** The cluster lost its groups for some seconds.
- **Cause.** By the code, a leader encoded all images at once, on as many goroutines, and sent their parts outside the window.
- **Fix.** A gateway encodes two images at a time, and parts share the window of the appends (see storage-7).
- **Tests.** `TestImagesForAReturningNodeAreEncodedFewAtATime`.
- **Cost.** Snapshots start one after another.

## The repeat

The expected failure `old-32` runs `open-streams --scale 10` without a downlink. Its 8 cores also ran the runner and other work.

In the first run, the returning gateway installed 111 snapshots. The next 160 s had 3,269 elections, and the drain finished about 100 of 105,165 streams before the run was stopped.
In the second, the drain's first minute had 776 elections. A third had 213, below the script's limit of one for each shard, so the script does not always fail. With a tenth of the streams it had 4.

The cause is not established. Some leaders changed before the kill too, and the drain starts soon after the return, so the lack of CPU time may suffice without snapshots. No further fix was attempted.
