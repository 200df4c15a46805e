# A returning gateway that needed 251 snapshots made the cluster lose its groups

Status: open. The likely causes are fixed, but the benchmark that showed it was not run again.

Found by a model, in a benchmark with 100,000 open streams.

- **Symptom.** The cluster lost its groups for some seconds. That run was not repeated.
- **Cause.** By the code, a leader encoded all images at once, on as many goroutines, and sent their parts outside the window.
- **Fix.** A gateway encodes two images at a time, and parts share the window of the appends (see storage-7).
- **Tests.** `TestImagesForAReturningNodeAreEncodedFewAtATime`.
- **Cost.** Snapshots start one after another.
