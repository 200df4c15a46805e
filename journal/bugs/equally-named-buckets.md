# `receive` skipped files that it had copied to an equally named bucket of another store

**Found by** a model that read the state directory's records for [connector-1](connector-1.md).

**Symptom.** After `receive s3://imagery/raw` with one `--endpoint`, the same command with another exited 0, and stored nothing.

**Cause.** A `received` marker was named by the URL and the stream, without the endpoint.

**Fix.** Its name has the endpoint.

**Test.** `TestReceiveCopiesToEquallyNamedBucketsOfTwoStores`. On real processes with two mock stores, each gets the file.

**Cost.** Another name for one store reads the inbox again. Markers of 733a6d77 or earlier still apply to every endpoint, for 30 days; `--all` ignores them.
