# agents-5: a long pull that filled its disk lost the rest of its reply

Found by a model tester of the file agent and the clients.

**Symptom.** A pull of 400 MB said that its reply was kept. Its repeat cancelled the 131 MB in custody, and the payload no longer had the file.
Once, a repeat after a kill failed likewise, although the partial file was complete.

**Cause.** A pull freed its reply every 256 MiB, and a full disk removed the local copy of that start, without which the rest cannot be decompressed.
A complete reply left custody, and its record was removed, before the rename.

**Fix.** A reply is freed only once it is stored, or at the downlink limit. It is recorded as complete before it is freed, and the record is removed after the rename.

**Tests.** `TestLinuxLongPullToAFullDiskKeepsItsReply`, `TestReplyOutlastsAFailureBeforeItsRename`.

**Cost.** A long pull holds its customer's downlink share until it ends or is paused. Each pull writes its record once more.

**Still open.** At the downlink limit the start must be freed, or the pull never ends. If the local copy is then given up, for space or above 8 GiB, and the disk fills, the rest cannot be decompressed.
The error says so, and the repeat asks the payload for the rest. Keeping the copy was rejected without a trial: a file that needs over half of the free space could then never be pulled.
A fix needs an agent that starts a new compression frame at intervals, and a client that frees and resumes at those frames. Script: `shares/pull_above_share_fills_disk.py`.
