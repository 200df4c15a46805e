# tools-8: the HTTP proxy turned %2F into a slash

Found by a model tester of the tools.

**Cause.** `URL.RequestURI` encodes the decoded path again if the raw one is not canonical.

**Fix.** The tool's own bytes are sent.

**Test.** `TestHTTPProxyKeepsThePathAndHoldsNoByteOfAHeader`.

**Cost.** None.
