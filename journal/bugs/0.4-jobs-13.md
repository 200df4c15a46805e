# jobs-13: a superseded directory with a check installed nothing

- **Found by:** a model tester.
- **Symptom:** The old program stayed, with the same message as without a check.
- **Cause:** The snapshot was restored after any error, also that of a superseded file.
- **Fix:** The plan omits such files, and the check decides about the others. The receipt is saved, so a repeat runs no second check.
- **Test:** `TestLinuxSupersededDirectoryKeepsItsOtherFilesIfItsCheckPasses`.
