# witness-2: a payload's stream ended `delivered` although the device aborted before the FIN

- **Found by:** a model tester of clients' records against the promises.
- **Symptom:** The device's server half-closed, acknowledged the bytes, and reset. The payload's FIN came down in the next pass, and the events were `abandoned` and `delivered`.
- **Cause:** `detachEdge` took every end of a connection after the device's FIN for a closed socket. The fix of [outcome-1](outcome-1.md) covered only the uplink.
- **Fix:** From revision 5, the stream fails if the edge reports an abort and an unacknowledged FIN. A deleted socket's answer to a probe, and a RST that acknowledges the FIN, still give `delivered`.
- **Test:** `TestDownlinkStreamFailsIfItsReceiverAbortsAfterAHalfClose` fails without the fix. With separate processes the stream now ends `failed`.
- **Cost:** A TCP stack that ends FIN-WAIT-2 with an unsolicited RST looks like an abort. Linux does not; no other system was tested.
- **Open:** An abort whose RST is lost still looks like a close, as in edge-1.
