# files-33: some compressed images were pushed as plain files

Status: open. `pzstd` is fixed. An archive from `xz --x86` cannot be read, so it is still sent as a plain file.

Found by a model tester of file transfers.

**Symptom.** An archive from `pzstd` or `xz --x86` was installed as a file.

**Cause.** Detection did not know zstd's skippable frames. The xz library has no BCJ filter.

**Fix.** A skippable frame selects zstd.

**Test.** `TestImageReplacesEarlierContent`.

**Cost.** None.
