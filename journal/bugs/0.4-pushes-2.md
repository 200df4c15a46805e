# pushes-2: a push made another user's file disappear for a moment

- **Found by:** a model tester, in the fix of user-4.
- **Symptom:** A program that opened the file in a loop got ENOENT 30 times in 15 pushes without a check. Release 0.4 replaced it atomically.
- **Cause:** Every push now takes a snapshot, and a file that the agent may not link was moved there before the new one took its name.
- **Fix:** The new file is linked at the pin's name, and `RENAME_EXCHANGE` swaps the two. A second link shows a rollback whether that has happened.
- **Test:** `TestLinuxCheckReplacesAndRestoresAnotherUsersFile`.
- **Cost:** The gap remains without hard links or `RENAME_EXCHANGE`. If an agent of 0.4 is the first to start after a crash just before the exchange, its rollback installs the new file.
