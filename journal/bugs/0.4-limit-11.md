# limit-11: an override could move a tag back silently

- **Found by:** a model tester.
- **Symptom:** Found by reading: a push of that tag would install an older image.
- **Cause:** An override loses the store's latest commands.
- **Fix:** A tag has the time of the latest override before it was set, and fails if the store has a later one. The field is absent until the first override, so 0.4 can read the others.
- **Test:** `TestImageOutlastsAnOverrideAndItsJobARestore`.
- **Cost:** After an override, every tag must be pushed again. So must those that 0.4 has set in a store that was ever overridden.
