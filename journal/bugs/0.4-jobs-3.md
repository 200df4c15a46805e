# jobs-3: a retry ended a pause

- **Found by:** a model tester.
- **Symptom:** A paused rollout halted, and `job retry` sent it to the whole fleet.
- **Cause:** The retry kept the pause only of a rollout that had not halted.
- **Fix:** It always keeps the pause. Halted, cancelled and exported transfers also record it, so it outlasts the job record.
- **Test:** `TestRetryKeepsThePause`.
- **Cost:** A gateway of 0.4 cannot read a transfer with the new field.
