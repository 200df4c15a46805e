# clients-9: over HTTP/1.0, a cut reply ended cleanly

Found by a model tester of the clients.

**Cause.** A cut was signalled by a missing last chunk, and HTTP/1.0 has no chunks.

**Fix.** Over HTTP/1.0, a read of a reply or of undelivered bytes has a `Content-Length` if its end is known, and is refused otherwise.

**Test.** `TestHTTP10ReadHasALengthOrIsRefused`.

**Cost.** Such a client must wait for `is_reply_complete`, or use `wait=false`.
