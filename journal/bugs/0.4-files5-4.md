# files5-4: sent files take the space that a push needs (open)

- **Found by:** a model tester. Release 0.4 installs the push, because it deletes such files.
- **Symptom:** A payload that is off during passes had a disk of 24 MiB, with ten delivered files of 1 MiB in `.passvpn/sent`. A push of 9 MiB failed with `no space left on device`, and so did its retry. After `receive --remove`, the same push was installed.
- **Cause:** `freeSpaceForPush` evicts only failed pushes and bases. Sent files yield only until they take as much as is free, and a push needs space for its body and its file.
- **Test:** `TestLinuxSentFilesYieldTheirSpaceToAPush`, an expected failure.
- **What to try:** No fix has been tried. Have `limitStore` subtract the space that running pushes need from the free space. That evicts files which a restore could then lose, so it should take only those that make the push fit.
