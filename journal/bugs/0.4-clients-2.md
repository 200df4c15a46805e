# clients-2: a tool that only writes is never reset after a cut

- **Found by:** a model tester, on release 0.4.
- **Symptom:** After a cancellation or an expiry, `proxy` and `connect` stopped reading the tool, and blocked while they wrote the saved reply to it.
- **Cause:** The reply comes before the RST, and nothing bounded that write.
- **Fix:** In `connect`, one deadline of 30 s from the cut covers both the writes and the send queue. `Client.Relay` abandons a write that has been blocked for `RetryTimeout` while the source has refused bytes. A paused reader that writes nothing still waits. Discarding the input was rejected, because an endless writer would never learn of the cut.
- **Test:** `TestToolThatOnlyWritesIsResetAfterACut`, `TestRelayOfACutStreamLeavesAToolThatOnlyWrites`.
