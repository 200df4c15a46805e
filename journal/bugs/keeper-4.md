# After an override, a resumed upload delivered a mixture of two inputs

Found by a model tester of the operator's tools.

- **Symptom.** An override lost the tail of an interrupted keyed upload that the payload had received. A repeat with other input after the surviving prefix saved the blocks aXY. The payload got abY and a FIN, and the stream was `delivered`.
- **Cause.** The content hash covered only the surviving bytes. The loss was noticed only if the spacecraft reported more than the ground had released, and the repeat hid that.
- **Fix.** An append that would extend a keyed stream with `MayHaveSentMore` cuts it instead, and the stream ends `failed`. Streams without an idempotency key have one writer, and the agent verifies a job's digest, so those continue.
- **Rejected, from reading.** Holding the new bytes until the spacecraft reports: a report covers only committed bytes, not those received beyond a gap.
- **Test.** `TestOverrideRefusesToExtendAKeyedUpload`, `TestOverrideAcceptsAnAppendThatCannotReplaceLostBytes`.
- **Cost.** A keyed upload that is unfinished at an override cannot continue, even with the same input or if no commit was lost.
