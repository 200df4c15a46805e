# external-6: a store that throttled copies never got a large file

Found by a model tester.

**Symptom.** The store allowed four copies at a time. Every multipart upload of a 128 MiB file was aborted.

**Cause.** One `SlowDown` after an immediate repeat discarded all finished parts.

**Fix.** A throttled part is repeated with a growing delay for as long as any part of its upload succeeds. A refused copy turns copying off only if the upload of the same piece works, and that and a failed abort are logged.

**Test.** `TestThrottledCopiesCompleteTheirUpload`.

**Cost.** A store that throttles every part is reported about 10 s later.
