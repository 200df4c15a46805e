# A payload's RST waited for an offline client, and a lost refusal was not repeated

- **Found by:** a model that reviewed earlier reports.
- **Symptom:** A reply expired while its client was offline, and the payload's connection stayed open for up to 15 minutes. A refused client whose RST was lost waited for its own next SYN.
- **Cause:** The uplink ended only with the detachment, which waits until the client has confirmed its own RST. A refusal was sent once.
- **Fix:** The reply's expiry ends the uplink of a TCP client at once, after its saved bytes. A gateway repeats a refusal's RST seven times in 64 s, unless the flow is used again.
- **Test:** `TestExpiredReplyResetsThePayloadBeforeTheClientIsDetached`, `TestRefusalIsRepeatedUntilItsFlowIsUsedAgain`.
- **Cost:** Seven more packets for each refused SYN.
