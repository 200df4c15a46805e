# A live-only connection was not reset while output waited on board

- **Found by:** a model tester of the edge.
- **Symptom:** A command sent in a gap got no ACK and no RST for 100 s, and the event blamed the sender.
- **Cause:** The edge waited for the rest of the reply, which needed the next pass.
- **Fix:** Custody records that a refusal ended the direction. The edge then resets once the bytes on the ground are acknowledged, and the reason is `not_in_contact`.
- **Test:** `TestLiveOnlyConnectionIsResetWhileOutputWaitsOnBoard`.
- **Cost:** One stored field. The rest of the reply needs `stream read`.
