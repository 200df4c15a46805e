# lifecycle-7: an update after a fallback made that fallback permanent

Found by a model tester.

**Symptom.** After a fallback to an earlier configuration, an update of the executable was `installed`, and a payload had no device.

**Cause.** The receiver built the candidate, and the slot to return to, from the running slot.

**Fix.** Both come from the state's current slot. A fallback survives an update that is rolled back, and its executable is kept during a transfer.

**Test.** `TestUpdateAfterFallbackChangesOnlyWhatItNames`.

**Cost.** `--config` alone is refused while the current executable is damaged.
