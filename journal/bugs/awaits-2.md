# awaits-2: a filtered cancellation missed a stream that awaited its upload

- **Found by:** a model tester of the API. It is a regression of the third fix of [old-26](old-26.md).
- **Symptom:** `stream list --pending` and `stream cancel --label` omitted the stream, and its upload was then delivered. If its lifetime ended before the upload, it was `cancelled (no_quorum)`.
- **Cause, fix and cost:** Those of [awaits-1](awaits-1.md). Listings omit a stream whose ID no client has.
- **Test:** `TestStreamThatAwaitsItsUploadIsListed` fails without the fix. With separate processes, the stream is listed and cancelled, and the upload gets 410.
  With a lifetime of 3 s, an upload after 5 s still gets 410, but the stream is `expired (lifetime_exceeded)`, like any that is not connected within its lifetime.
