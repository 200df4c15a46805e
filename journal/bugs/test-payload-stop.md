# The API tests' payload reports lost state after an aborted upload

**Found by** `TestStreamThatIsRefusedMidwayEndsTruncated` (cli) on a busy machine, in about 1 of 500 runs: the stream ended `failed (spacecraft_state_lost)`, not `truncated`.

**Cause.** The test payload, not the product. After the last byte of an aborted upload it detached with `StopCut`, by which an edge says that it could not read its bytes. The stream failed if that reached the ground in one report with the last delivery progress. A real edge resets the connection there (`cutTimer`), which gives `StopReset`.

**Fix.** The test payload does the same. No assertion changed.

**Cost.** None.
