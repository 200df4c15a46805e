# agents-4: a stopped connect dropped a request that a tool had just written

Found by a model tester of file agents and clients.

**Symptom.** `printf ... > /dev/tcp/...; kill $connect_pid` lost 28 of 100 requests, with exit 0.

**Cause.** The drain knew no connection that was in the accept queue, being identified, or waiting for the proxy to parse it.

**Fix.** The drain waits until each listener has emptied its accept queue and closed. A socket counts from its accept; on a proxy, from its first byte. A relay that begins and ends between two polls is remembered.

**Test.** `TestLinuxCloseSavesARequestThatWasJustWritten`, `TestCloseWaitsForARequestThatTheProxyHasNotParsed`. The tester's script now loses 0 of 100.

**Cost.** A stop takes up to 0.2 s longer, and refuses new connections. On macOS and Windows, the accept queue counts as empty after 20 ms without a connection.
