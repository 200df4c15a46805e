# A payload's RST waited for an offline client

Status: open. The report's other half remains: if the RST that refuses a SYN is lost, only the client's next SYN is answered.

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** A reply expired while its client was offline, and the payload's connection stayed open for up to 15 minutes.
- **Cause:** The uplink ended only with the detachment, which waits until the client has confirmed its own RST.
- **Fix:** The reply's expiry ends the uplink of a TCP client at once, after its saved bytes.
- **Test:** `TestExpiredReplyResetsThePayloadBeforeTheClientIsDetached`.
- **Cost:** None.
