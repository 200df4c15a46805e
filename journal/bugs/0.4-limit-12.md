# limit-12: an altered copy of an image broke pulls of the original

- **Found by:** a model tester.
- **Symptom:** Found by reading: a restricted account could make the payload serve a wrong layer.
- **Cause:** The agent served the first file with the name of the digest.
- **Fix:** It verifies a blob before it serves it, and otherwise tries the next layout.
- **Test:** `TestAlteredCopyDoesNotHideAnIntactBlob`.
- **Cost:** The first pull of a layer waits for its SHA-256.
