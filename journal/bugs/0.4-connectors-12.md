# connectors-12: the Go client retries a source's error that wraps `io.EOF`

- **Found by:** a model tester, on release 0.4.
- **Symptom:** `Send` retried for 30 s, and returned `outcome_unknown`.
- **Cause:** The buffer tested `errors.Is(err, io.EOF)`, and `net/http` tests `==`.
- **Fix:** Only `io.EOF` itself ends a source, and the transport never sees the source's error.
- **Test:** `TestSourceErrorThatWrapsEOFIsNotRetried`.
