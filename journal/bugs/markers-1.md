# markers-1: a `received` marker of an earlier client applies to every endpoint

Status: open. It is the remainder of [equally-named-buckets](equally-named-buckets.md).

- **Found by:** a model, by reading.
- **Symptom:** After a client of 73b1aa6 had copied a file to one store, `receive` for an equally named bucket of another exited 0, and stored nothing.
- **Cause:** Markers of 733a6d77 or earlier have no endpoint. They last for 30 days.
- **Why no fix:** Such a marker beside a bucket without the file can also mean that a consumer has taken the file. Ignoring it would deliver that file twice.
- **Test:** The expected failure `markers-1`.
