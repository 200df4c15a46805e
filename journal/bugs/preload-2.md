# preload-2: the spacecraft's key alone opens a recorded preload

Status: closed by [the deletion of preloading](../station-staging.md#preloading-is-deleted). The rest describes release 0.3. It was part of [old-50](old-50.md).

- **Found by:** a model reviewer, by reading.
- **Symptom:** Whoever later gets the spacecraft's private key can decrypt a recording of the segments that preceded a boot's first session.
- **Cause:** A preload's permit has zeros for the boot's secret. Before a first exchange, the private key is the receiver's only secret.
- **Fix:** None was attempted. Without preloads, a first pass would wait for the handshake.
- **Test:** The expected failure `TestSpacecraftKeyAloneOpensNoRecordedPreload`, in one process. Its control is a permit for a known boot, which that key alone does not open.
- **Cost:** None, since no code changed.
