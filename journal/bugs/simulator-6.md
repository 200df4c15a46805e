# simulator-6: the ground was not told of a stream that was lost on board during a release

- **Found by:** the simulator, with seed 812130 at a465c7b8.
- **Symptom:** P5 failed: a payload's stream had been lost to a truncated file, and the ground had no record of it 100 s later.
- **Cause:** The link had requested a release when the read failed. The loss then lowered `SendEnd` below the requested offset. The link sends an opening without bytes only once it has reached that offset, which it now never did. The requested bytes also kept counting against the horizon of their class.
- **Fix:** The requested offset falls with `SendEnd`.
- **Test:** `TestStreamThatIsLostDuringAReleaseIsStillOpened`, `TestRegressionSeeds`. Two runs with separate processes, each with six streams that were damaged while the spacecraft was stopped, did not show the bug.
- **Cost:** None measured.
