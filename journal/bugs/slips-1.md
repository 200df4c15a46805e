# slips-1: a full spacecraft disk lets the payload time out a saved upload (open)

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

- **Found by:** a model tester of the fix of [shifts-1](shifts-1.md).
- **Symptom:** With 64 KiB free and an idle timeout of 5 s, the payload got 52,406 of 300,000 bytes, and the stream failed with `connection_reset`, in 5 of 5 runs. With 16 KiB it got 0 or 3,584 bytes. With 0 bytes, 20 MiB or 70 MiB free, the upload was delivered. 73b1aa6 fails a similar case.
- **Cause, from reading:** `mustDelayOffer` connects a stream that storage has paused, because only a reader resumes it. No further byte can be saved, so the connection is idle.
- **Fix:** None was tried.
- **Test:** `passes/full_disk_fails_upload.py`, an expected failure.
