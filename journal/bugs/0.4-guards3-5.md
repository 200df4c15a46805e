# guards3-5: a spacecraft in rescue mode counted as in contact

- **Found by:** a model tester, in Chromium.
- **Symptom:** The Overview counted it among the spacecraft in contact, with a live link, while `route explain` said "not reachable".
- **Cause:** A route's `is_silent` asked only whether the link was confirmed, which a rescue process does too.
- **Fix:** It uses the predicate of `route explain` and of the passes at risk.
- **Test:** `TestSpacecraftKeepsAnUpdateWhileItsDataIsLocked`.
