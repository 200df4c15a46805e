# jobs-5: a halt skipped a queued target

- **Found by:** a model tester.
- **Symptom:** The whole file that followed a rejected delta was installed after the halt.
- **Cause:** The halt ignored each attempt but the first.
- **Fix:** It cancels any queued attempt that can have an effect.
- **Test:** `TestHaltStopsAQueuedAttemptAfterTheFirst`.
- **Cost:** A queued repeat of a lost receipt ends `failed` in doubt at a halt.
