# A killed upload was reported `abandoned` 44 s late after a change of gateway

- **Found by:** a model tester of client records. The fix of api-6 caused it.
- **Symptom:** The partial upload kept its priority meanwhile.
- **Cause:** The leader waited for every attachment, including that of the gateway whose path had failed.
- **Fix:** It does not wait if the departing attachment saved the last bytes, and no other has attached or appended since.
- **Test:** `TestUploadIsAbandonedAlthoughAnEarlierRequestIsStillOpen`.
- **Cost:** None. An upload that saves no byte at its second gateway, or whose leader changes, still waits.
