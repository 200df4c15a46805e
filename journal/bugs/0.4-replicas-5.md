# replicas-5: an uncompressed push failed without temporary disk space

- **Found by:** a model tester.
- **Symptom:** The manual says that it is then sent whole.
- **Cause:** The whole body of uncompressed content needed a worker and its files too.
- **Fix:** If that task fails, the gateway compresses the content as a stream.
- **Test:** `TestUncompressedContentIsSentWholeWithoutDiskSpace`.
- **Cost:** That body has zstd's fastest level. Packing an image still needs the space.
