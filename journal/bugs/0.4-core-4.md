# core-4: a connection that was refused with `no_quorum` is listed

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Once the quorum was back, the refused open was committed, and listed as `cancelled`.
- **Cause:** The stream must exist until its RST is delivered, and the listing omitted only unused streams of the API.
- **Fix:** Listings also omit a stream whose SYN was refused. Its `cancelled` event stays, because withholding it would change the replay of 0.4's logs.
- **Test:** `TestRefusedConnectionIsNotListed`.
- **Open:** That event. `TestRefusedConnectionHasNoCancelledEvent` is expected to fail. A reader cannot tell it from that of a client that aborted an empty stream, and a `Cancel` with a reason would also cut a stream that another gateway has accepted.
  A new field of `Detach` could withhold it, once no gateway of 0.4 applies the log.
