# files-4: a multipart upload replaced a stored object (also leads-8)

Found by a model tester of file transfers.

**Symptom.** With a paused gateway, a changed bucket key or two `receive s3://`, two versions of a name above 5 MiB went to one object, each with a `stored` event.

**Cause.** minio-go omits `If-None-Match` from CompleteMultipartUpload, where S3 evaluates it.

**Fix.** The upload uses `minio.Core`, and completes with the precondition. After a 412 the collector selects the name again and rereads the stream.

**Test.** `TestUploadReplacesNoObject`.

**Cost.** The loser of a race uploads twice. A store that ignores `If-None-Match` still cannot refuse the second writer.
