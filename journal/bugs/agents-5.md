# agents-5: a long pull that filled its disk lost the rest of its reply

Found by a model tester of the file agent and the clients.

**Symptom.** A pull of 400 MB said that its reply was kept. Its repeat cancelled the 131 MB in custody, and the payload no longer had the file.
Once, a repeat after a kill failed likewise, although the partial file was complete.

**Cause.** A pull freed its reply every 256 MiB, and a full disk removed the local copy of that start, without which the rest cannot be decompressed.
A complete reply left custody, and its record was removed, before the rename.

**Fix.** A reply is freed only once it is stored, or at the downlink limit. It is recorded as complete before it is freed, and the record is removed after the rename.

**Tests.** `TestLinuxLongPullToAFullDiskKeepsItsReply`, `TestReplyOutlastsAFailureBeforeItsRename`.

**Cost.** A long pull holds its customer's downlink share until it ends or is paused. Each pull writes its record once more.

## At the downlink limit

**Cause.** There the start must be freed, or the pull never ends. A reply was one compression frame, so the rest was lost if the local copy was given up, for space or above 8 GiB, and the pull then failed or was killed.

**Fix.** The agent starts a new zstd frame every 4 MiB, which every release decodes. Before it frees bytes, the client syncs its output and saves a checkpoint: the offset, the start of the current frame, and the position in the file or batch.
A directory's large file is written to a named part file, which stays while a checkpoint refers to it. A repeat without the local copy continues at the checkpoint.

**Tests.** `TestLinuxPullAboveTheShareContinuesAfterAFullDisk`, `TestFrameDecoderContinuesAtEveryOffset`.
On real processes, a file and a directory of 120 MiB were stored whole after a full disk or SIGKILL, although the payload had removed them.

**Rejected.** Keeping the local copy: a file that needs over half of the free space could never be pulled.
The first version rewrote a directory's stored files from the local copy, and the kept part file left no space for that. They are now skipped.

**Cost.** At the limit, the state directory needs up to 8 MiB, or the pull fails and keeps its reply. Compression finds no matches across frames.
An agent of 73b1aa6 or 90501a9 sends one frame, and keeps the bug. If the user removes the partial file, the repeat needs the payload.
