# lifecycle-2: a read-only counter prevented every update

Found by a model tester.

**Symptom.** The spacecraft ran without its counter, and each update ended `rolled_back` with "counter_file does not match data_dir".

**Cause.** The trial opened the stale counter on an overlay, where it was writable, and took the mismatch for a misread log.

**Fix.** A trial uses the counter only if it can read and replace the real file, as the slot will.

**Test.** `TestSpacecraftTakesUpdateAfterFaultOfEachFile/immutable`.
