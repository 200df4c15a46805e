# Outbox files to a bucket

## Problem

Imagery stayed in the inbox until an engineer collected it, and `receive s3://bucket/x` emptied the inbox into a local directory named `s3:`.

## Design

The shard's leader stores the files, with the same collector as `receive`. A separate process, as for webhooks, would need its own failover.
The client is minio-go, because it takes a transport and static credentials, and has no default chain that asks a metadata service.

- **Once.** The name is fixed by payload and path, and the object's metadata has its SHA-256. A new leader that finds it uploads nothing. A record keyed by the stream keeps the events from repeating.
- **Verified.** The client reads exactly the object's length, so a check at EOF would come too late. The reader withholds the last bytes unless the digest matches.
  The client also takes `io.ErrUnexpectedEOF` for a short last part and completes the object, so read errors reach it without their cause.
- **Never discarded by mistake.** A dropped connection to the store or a gateway also wraps `io.ErrUnexpectedEOF`. Only errors from the stream's own bytes mark a copy as incomplete.
- **Addresses.** The check runs in the dialer, after name resolution, for every connection. It refuses private, reserved and directly attached networks, and plain HTTP.
  `bucket_networks` is off by default because it opens those networks to every customer's administrator.

## Speed

Files were already in the inbox; the time runs from `bucket set` to the last `stored` event. Gateways and SeaweedFS shared a 32-core machine with other work, and versions were not alternated.

| Input | Upload | Gbit/s | Load |
|---|---|---|---|
| 4 x 256 MiB | Sequential 16 MiB parts | 1.9 | 91 |
| 1 x 512 MiB | Sequential 16 MiB parts | 0.48 | 40 |
| 1 x 512 MiB | Four concurrent 5 MiB parts | 0.72, 1.01 | 70 to 76 |
| 1 x 512 MiB | Four concurrent 5 MiB parts | 0.57, 0.59, 0.81 | 147 to 212 |

Reading, decompression and SHA-256 of one file remain sequential. An upload starts only when the file's last part has arrived.

## Preconditions

Google Cloud Storage documents `x-goog-if-generation-match: 0` as its create-only precondition. The first plan was to add that header. Several public reports of measurements say that it would have failed every upload:
beside the `x-amz` headers of an AWS signature it gives 400 `ExcessHeaderValues`, while `If-None-Match` is accepted and ignored. So an upload to `*.googleapis.com` is renamed to `x-goog` headers, and signed with `GOOG4-HMAC-SHA256`.
The signature equals that of curl for one request. The mock follows those reports; nothing was run against the service.

S3 documents 409 `ConditionalRequestConflict` as "retry the upload", and for a multipart upload from its start. It counted as an existing object, so two of them gave the file a digest in its name. It is now repeated under its own.
