# A reply that expired on board failed saved uplink bytes

- **Found by:** a model tester of recorded histories.
- **Symptom:** A command ended `failed` 12 s before its deadline, because an earlier line of the reply had expired.
- **Cause:** On board, a cut of the payload's output reset the whole connection.
- **Fix:** While the payload has input to read, its output after an expiry is discarded, as it already was after the ground had stopped it.
- **Test:** `TestExpiryOfReplyDoesNotCutTheUpload`.
- **Cost:** The payload learns of the expiry only when its input ends. `reply_expired` also stands for its later output.
