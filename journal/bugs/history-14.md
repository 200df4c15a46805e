# Retiring a device deleted the streams that waited on board for it

- **Found by:** model testers of recorded histories and of the edge (edge-9).
- **Symptom:** 100,000 acknowledged bytes vanished without a stream or an event.
- **Cause:** The ground dropped the opening of a stream that it could not authorize, and answered that the stream was closed.
- **Fix:** The ground creates the stream for the payload's customer, fails it with `forbidden`, and collects its bytes. So does a revocation during the transfer. If the customer has lost the payload, it gets the event without the bytes, which may be the next owner's. A reply that is cut after its stream's outcome gets `reply_discarded`.
- **Test:** `TestStreamToAForbiddenAddressIsCollectedAndReported`, `TestForbiddenReplyOfDeliveredStreamIsReported`.
- **Cost:** Three fields in commands. Such streams use the customer's downlink space until they are read or expire.
