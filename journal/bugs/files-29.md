# files-29: an ordinary directory was taken for an image

Found by a model tester of file transfers.

**Symptom.** A directory with a `manifest.json` that has `config` was installed as an image without layers.

**Cause.** Detection required only that key.

**Fix.** It also requires `Layers`.

**Test.** `TestOrdinaryDirectoryIsPushedBelowItsPath`.

**Cost.** None.
