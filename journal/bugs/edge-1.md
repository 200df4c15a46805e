# A complete download ended with a RST after the payload had closed its socket

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

- **Found by:** model testers of the edge, of recorded histories (history-6) and of stress (stress-8).
- **Symptom:** After a gap of over 80 s, a client got every byte and then a RST, and the stream ended `failed`.
- **Cause:** Linux deletes a closed socket after 60 s, and answers the next probe with a RST. The ground took that for a failure of the uplink, and the edge withheld the FIN of a stream whose writes were cut.
- **Fix:** The edge delivers a saved FIN whatever happened to the other direction. A RST that follows the payload's FIN and its ACK of every saved byte is kept as `DeferredStop`: the client's FIN then gives `delivered`, and only a further byte `failed`.
- **Test:** `TestCompleteReplyEndsWithAFINAlthoughThePayloadsSocketIsGone`, `TestResetAfterThePayloadsFINFailsOnlyFurtherBytes`.
- **Cost:** One stored field. A payload that half-closes, acknowledges every byte and then reboots cannot be told from one that closed.

**Open** (the expected failure `edge-1`). With the payload's own RST dropped, an abort after a half-close ends `delivered`; with that RST, `failed`.
No fix is possible on board: a socket that was closed and deleted, and one that was aborted unheard, send the same segments.
