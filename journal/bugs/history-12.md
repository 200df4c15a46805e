# A small request that LOS split failed in the gap

- **Found by:** a model tester of recorded histories.
- **Symptom:** The payload got the first part of a request, and its server timed out.
- **Cause:** A stream was connected with any part of its opening, and the first 3,584 bytes are never held back.
- **Fix:** The spacecraft connects a stream of which it has some bytes only once it has the first 4 KiB, or all that the ground has reported.
- **Test:** `TestStreamIsNotOfferedWithAPartOfItsOpening`.
- **Cost:** Later streams of the same engineer and priority wait for it.
