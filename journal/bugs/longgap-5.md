# Tools behind `connect` hung after a laptop had slept for 18 minutes

- **Found by:** a model tester of gaps of real length.
- **Symptom:** curl, wget, ssh and scp never ended, although their streams were `truncated`.
- **Cause:** The gateway sent one RST, to a device that it knew to be silent. `connect` never probed.
- **Fix:** `connect` probes a connection after 75 s of silence. An edge also keeps such a RST in memory, and sends it when it next hears the host.
- **Test:** `TestWaitingToolIsResetAlthoughTheRSTWasLost`, `TestDeferredResetIsSentWhenTheDeviceIsNextHeard`.
- **Cost:** None. A kernel's TCP without keepalives whose device returns to another gateway, or to a restarted one, still gets its RST only when it sends.
