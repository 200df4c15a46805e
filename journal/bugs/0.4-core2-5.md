# core2-5: a command waits for the backlog of a file with the same dependency

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A file and then a command were sent `--after` one stream, while an older upload filled the pass. The command was never connected, and expired.
- **Cause:** The file waited for its trickle. A successor ends that wait, but a stream with the same dependency did not count as one.
- **Fix:** One predicate says whether any later stream waits, for every delay that the spacecraft chooses.
- **Test:** `TestUploadThatTheSpacecraftDelaysHoldsUpNoCommand`.
- **Cost:** Such a file is connected with fewer bytes to trickle.
