# files4-1: a file that returned to the outbox got a random suffix

- **Found by:** a model tester, with the manual's service unit and another user's file.
- **Symptom:** The agent was killed while it hashed a sent file before the deletion. The ground then had `scene.tif` and `scene.tif.65K3IUDB`. A file that a restore had lost arrived only under such a name.
- **Cause:** A hard link served as a rename that replaces nothing, and Linux refuses one for another user's file, and on FAT. In release 0.4, only a changed file or a crash between two calls came that way.
- **Fix:** It uses `RENAME_NOREPLACE`, and the link only without that.
- **Test:** `TestLinuxAnotherUsersFileReturnsToItsName`.
- **Cost:** The suffix remains if a newer file has the name, or on a file system with neither operation, such as exFAT through FUSE. A check before a plain rename could replace a new file.
