# awaits-1: an outage of a minute after the open ended `proxy` and `send`

- **Found by:** a model tester of the API. It is a regression of the third fix of [old-26](old-26.md).
- **Symptom:** A client that lost its network, or was suspended, for 65 s directly after its open exited 1 with `cancelled (no_quorum)`. Nothing was saved, and the quorum was never lost.
- **Cause:** An open with `awaits_upload` skipped the second commit, so custody assumed that no client had the stream's ID, and withdrew it after a minute.
- **Fix:** The gateway commits an `Attach` before it answers. That ends the withdrawal, but keeps the stream off the link. No command has a new effect.
- **Test:** `TestStreamThatAwaitsItsUploadEndsOnlyByItsLifetime` fails without the fix. With separate processes, both commands now deliver after 65 s (1 run each).
- **Cost:** The open takes two commits again, like one without the field; the latency was not measured. A late open whose connection is still open never reaches the payload, but stays `queued` until it expires (10 of 10).
  The gateway cannot distinguish it from the open of a suspended client. This is a case of the expected failure `old-26`.

A second open by the client was rejected, because it would leave [awaits-2](awaits-2.md).
