# files-33: some compressed images were pushed as plain files

Status: open for the two filters under Cost. The expected failure `files-33` shows `--arm64`.

Found by a model tester of file transfers.

**Symptom.** An archive from `pzstd` or `xz --x86` was installed as a file.

**Cause.** Detection did not know zstd's skippable frames. The xz library had no branch filters.

**Fix.** A skippable frame selects zstd, and xz is read with `github.com/mikelolasagasti/xz`.

**Test.** `TestImageReplacesEarlierContent`, `TestXZArchiveMayHaveABranchFilter`.

**Cost.** One more module. It lacks the newer filters `--arm64` and `--riscv`, so such an archive is still sent as a plain file.
