# files-9: a repeated push exited 0 although the gateways lacked its body

Found by a model tester of file transfers.

**Symptom.** After a cut upload, `job retry` reported `active` and uploaded nothing.

**Cause.** The state was that of the gateways' probe for the agent's offset, whatever had become of the upload.

**Fix.** Such a target has `is_upload_incomplete` and a message. `push` and `job retry` start another attempt for it, and exit 1 if it remains so. The state is unchanged, because `saving` would end an earlier client's `--wait`.

**Test.** `TestRetrySavesTheBodyOfACutUpload`.

**Cost.** A new API field. A client of 73b1aa6 prints the message, but still exits 0.
