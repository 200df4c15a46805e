# The copy of an inbox stream outlived its caller

- **Found by:** the race detector, in `TestMovedPartCompletesItsFileAfterARestart`. A model saw it again in a loop of 3,000 runs.
- **Symptom:** A data race on the test's store after a failed move. No wrong file was observed.
- **Cause:** `MovePart` and `readStream` cancelled the goroutine that calls `Source.CopyStream`, but did not wait for it. It could read a stream while the caller went on to free it.
- **Fix:** Both use `openStream`, whose close function waits for the copy (00e691ab).
- **Test:** `TestFailedMoveWaitsForItsCopy`, which fails without the wait.
- **Cost:** A failed move or read returns only once its source has noticed the cancellation.
