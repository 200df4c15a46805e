# external-10: an interrupted upload's quota blocked its retry

- **Found by:** a model tester.
- **Symptom:** New uploads of the layer got 403 for 10 minutes.
- **Cause:** The broken request kept its reservation.
- **Fix:** An upload that one request sends from its start, without a range, is discarded when its connection breaks. After a crash of the gateway, its quota still waits for a collection.
- **Test:** `TestInterruptedUploadFreesItsQuota`.
- **Cost:** Only an upload in chunks can be resumed.
