# tools-1: one lost packet, or a RST in a header, hung a request through connect's HTTP proxy

Found by a model tester of the tools.

**Cause.** Since the fix of clients-1, the proxy held back an incomplete header line. The tool could not acknowledge those bytes, so the gateway resent only them, and never sent its RST.

**Fix.** Each byte of a header is passed on as it arrives.

**Test.** `TestHTTPProxyKeepsThePathAndHoldsNoByteOfAHeader`.

**Cost.** A `keep-alive` token that two segments split becomes an unknown token, beside the inserted `Connection: close`.
