# guards3-1: a retirement left the payload's connection of `proxy` open

- **Found by:** a model tester. Release 0.4 has it too.
- **Symptom:** After `device retire`, `engineer remove --retire` or the end of a session, `proxy` exited, but its stream stayed `active`. The payload's server, such as a shell of sshd, got no reset.
- **Cause:** The leader [detached only the tunnel's connections](0.4-access-9.md). An API upload ends by its client's abort, which a client without access cannot send.
- **Fix:** The leader also resets an open upload after its saved bytes, unless its account can still resume it.
  Resetting every upload was rejected: a large `send --idempotency-key` that outlasts a session could no longer be completed from the next one.
- **Test:** `TestEndOfAccessResetsAnUploadThatNobodyCanResume`.
- **Cost:** A program that continues an upload by its ID from another device, and without a key, must do so before the first device's access ends.
