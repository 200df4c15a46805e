# core2-3: the reply to a client that vanishes after its FIN has no limit

- **Found by:** a model tester, on release 0.4.
- **Symptom:** The payload was never reset, and its endless reply was collected until it expired.
- **Cause:** A saved FIN excludes a RST towards the payload, and only a client's RST marked the reply as abandoned.
- **Fix:** The edge, which resets such a connection at its timeout, commits that end as a reset. The state machine and the log's format are unchanged. Without a FIN the payload gets a RST, and the saved reply stays whole.
- **Test:** `TestClientThatVanishesAfterItsFINAbandonsItsReply`.
- **Cost:** A half-closed client that is away for 15 minutes loses a reply above the documented limits, with a `reply_discarded` event.
