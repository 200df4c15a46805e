# lifecycle-4: a directory that could not be opened stopped the spacecraft

Found by a model tester.

**Symptom.** With a damaged inode of `config.slots` or `data_dir`, each start exited, and nothing answered the ground.

**Cause.** The selector returned the store's error, and rescue mode opened the data directory and the metrics address like any slot.

**Fix.** A spare store in the data directory takes over from one that cannot be written. Rescue mode needs neither the data directory nor an HTTP address.

**Test.** `TestSpacecraftTakesUpdateAfterFaultOfEachFile`, `TestSpacecraftWithoutUpdatesIsRepairedInRescueMode`.

**Cost.** While the spare store is in use, an old data disk also returns the slots to an earlier state.
