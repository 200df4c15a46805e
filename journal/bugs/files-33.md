# files-33: some compressed images were pushed as plain files

Found by a model tester of file transfers.

**Symptom.** An archive from `pzstd` or `xz --x86` was installed as a file.

**Cause.** Detection did not know zstd's skippable frames. The xz library had no branch filters.

**Fix.** A skippable frame selects zstd, and xz is read with `github.com/mikelolasagasti/xz`.
That lacks the filters `--arm64` and `--riscv`. They change only instructions, so detection lists such an archive without reversing them, and an image is refused with an error that names them.

**Test.** `TestImageReplacesEarlierContent`, `TestXZArchiveMayHaveABranchFilter`, `TestArchiveWithAnUnsupportedXZFilterIsRefused`.
On real processes, with both filters of xz 5.8.3, an image was refused, and a binary, another tar archive and an image with `--raw` were pushed as files.

**Cost.** One more module. An image with one of the two filters must be compressed again.

## Filters that change a tar header

**Symptom.** An image from `xz --delta --arm64` was still pushed as a plain file.

**Cause.** Detection reversed no filter of such a chain, and read only the first xz stream.

**Fix.** It reverses every filter, in every stream. It verifies no checks, so the image is still refused.

**Test.** `TestImageIsDetectedBehindXZFiltersThatChangeItsHeaders`. Six chains of xz 5.8.3 were reversed exactly on 3 MB, and on real processes that image is refused.

## The filters are deleted

They took 311 lines, only to tell an image, which was then refused, from another file. Now every file with such a filter is refused, and the error names `--raw`.
No image is pushed as a plain file, whatever its filters. `TestImageIsDetectedBehindXZFiltersThatChangeItsHeaders` went with the code.
