# A spacecraft repeated a RST for one minute only

- **Found by:** a model tester of recorded histories.
- **Symptom:** A payload that was unreachable for 75 s never learnt that its stream was cut.
- **Cause:** The spacecraft committed the detachment at once, and repeated the RST only in TIME-WAIT.
- **Fix:** A RST that is unconfirmed after 250 ms is saved as a record of the shard, and repeated for 15 minutes by this process or the next.
- **Test:** `TestPayloadsResetIsRepeatedByTheNextProcess`.
- **Cost:** The outcome of such a stream comes 250 ms and one commit later.
