# tools-6: an update that a restore had forgotten was reverted without a notice

Found by a model tester.

**Symptom.** An update waited on board at a restore, passed its trial and carried traffic. The third restart returned to the previous version, and `status` showed no fallback.

**Cause.** Only the job's next request makes an update `installed`, and only that job reported a return. The restore had lost it.

**Fix.** The return itself is right, because nothing has shown that the new version can take an update. It is now a fallback with its cause in `status`, until the next update.

**Test.** `TestReturnFromUpdateWithoutJobIsReported`.
