# user-3: a colleague's retry took over a job

- **Found by:** a model tester.
- **Symptom:** The sender could no longer pause, halt or cancel it.
- **Cause:** One field was both the sender of the streams and the owner, and a retry replaced it.
- **Fix:** `Owner` keeps the creator, and a retry never clears `IsConfined`.
- **Test:** `TestRetryKeepsTheOwnerAndTheConfinement`, `TestJobStaysItsSendersAfterAColleaguesRetry`.
- **Cost:** A gateway of 0.4 cannot read a transfer with the new field.
