# guards4-5: another device's upload to the unused stream of a retired one was reset

- **Found by:** a model tester, in the fix of [guards3-1](0.4-guards3-1.md). `TestRevocationCancelsAStreamThatTheDeviceResumed` failed in 31 of 200 runs.
- **Symptom:** The upload got 410 `stream_cut`, with no byte saved, unless its first byte won a race.
- **Cause:** The request confirmed the stream before its first byte recorded the device as a writer. In between, the leader saw an open upload that nobody could end.
- **Fix:** Another device's upload confirms the stream with its first byte, in one command.
- **Test:** `TestAnotherDeviceUploadsToTheUnusedStreamOfARetiredOne`.
