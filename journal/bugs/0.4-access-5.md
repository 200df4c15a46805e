# access-5: a colleague's retry hid a job from its restricted sender

- **Found by:** a model tester.
- **Symptom:** `job show` gave 403 or reported lost records, and the events went to the colleague.
- **Cause:** That of [user-3](0.4-user-3.md).
- **Fix:** Visibility, events and the right to cancel follow the owner.
- **Test:** `TestJobStaysItsSendersAfterAColleaguesRetry`.
