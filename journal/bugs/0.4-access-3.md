# access-3: a push was cancelled when someone else lost access

- **Found by:** a model tester.
- **Symptom:** An equal push continued another account's or device's job, whose revocation cancelled it without an event for the second sender.
- **Cause:** The search for an equal job compared no sender.
- **Fix:** A push continues only a job of its own account, whose running targets use its own device.
- **Test:** `TestEqualPushOfAnotherDeviceIsAJobOfItsOwn`.
- **Cost:** Another account's equal push takes its own airtime.
