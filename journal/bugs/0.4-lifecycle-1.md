# lifecycle-1: a flipped bit in an installed file replaced the updates, and could strand the spacecraft

Found by a model tester.

**Symptom.** One bit in the link key of a `config.json` that two updates had replaced made the spacecraft unreachable for good. One in the installed executable silently returned it to its first version.

**Cause.** Any change of an installed file's SHA-256 was taken for an installation by hand, and overwrote the current slot. Silence tried only other executables.

**Fix.** A file is installed only if its stamp has changed; otherwise the stored copy stands for it. What it replaces becomes its fallback, and silence also tries earlier link settings. See [the supervisor](../spacecraft-supervisor.md).

**Test.** `TestDamagedInstalledFileReplacesNothing`, `TestFileInstalledByHandFallsBackToThatOfTheUpdate`, `TestSilenceUndoesLinkSettingsAndKeepsPayloads`, `TestSpacecraftTakesUpdateAfterFaultOfEachFile`.

**Cost.** A one-character edit of a replaced `config.json` is ignored, with a log line. The fix is in the installed executable, which no update replaces.
