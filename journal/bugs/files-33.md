# files-33: some compressed images were pushed as plain files

Found by a model tester of file transfers.

**Symptom.** An archive from `pzstd` or `xz --x86` was installed as a file.

**Cause.** Detection did not know zstd's skippable frames. The xz library had no branch filters.

**Fix.** A skippable frame selects zstd, and xz is read with `github.com/mikelolasagasti/xz`.
That lacks the filters `--arm64` and `--riscv`. They change only instructions, so detection lists such an archive without reversing them, and an image is refused with an error that names them.

**Test.** `TestImageReplacesEarlierContent`, `TestXZArchiveMayHaveABranchFilter`, `TestImageWithAnUnsupportedXZFilterIsRefused`.
On real processes, with both filters of xz 5.8.3, an image was refused, and a binary, another tar archive and an image with `--raw` were pushed as files.

**Cost.** One more module. An image with one of the two filters must be compressed again. Its detection reads only the first xz stream, and fails if a filter has changed a tar header, as for some non-ASCII names.

**Still open.** Where detection fails, the image is pushed as a plain file. That happens with `xz --delta --arm64`, since the listing does not reverse the delta filter either.
`test/knownbugs/files/small_cases.py filter_chain` shows it; with `--delta --x86` the image is installed. No fix was attempted.
