# user-6: the manual promised `--after` for several spacecraft

- **Found by:** a model tester.
- **Symptom:** No ID was accepted.
- **Cause:** `after` names one stream.
- **Fix:** The manual, the help and the error say so, and name what to do instead. Ordering a fleet's jobs would be a feature.
- **Test:** `TestDependencyOfSeveralSpacecraftIsExplained`.
