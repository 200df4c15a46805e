# old-50: an HTTPS connection never changes its key

Status: fixed.

- **Found by:** model reviewers, by reading.
- **Symptom:** With in-process peers, one key encrypted 389 GB.
- **Cause:** Go's crypto/tls has no call that starts a key update.
- **Fix:** Package `keylimit` counts the bytes below TLS. From 128 GiB on, a response ends the connection with `Connection: close` or a GOAWAY. At 320 GiB the socket closes.
  The first limit alone leaves one long response unbounded, and the second alone would cut requests at random.
- **Test:** `TestConnectionEndsBeforeTheCipherLimit`, with limits of megabytes, for both directions and HTTP versions. It replaces an expected failure that took minutes.
- **Cost:** One atomic addition for each read and write. Only a connection that carries 192 GiB more while one request lasts is cut.

The same review found [preload-2](preload-2.md), [broadcast-1](broadcast-1.md) and [initiation-1](initiation-1.md), which are open, and [migration-1](migration-1.md), which is fixed.
