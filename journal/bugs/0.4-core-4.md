# core-4: a connection that was refused with `no_quorum` is listed

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Once the quorum was back, the refused open was committed, and listed as `cancelled`.
- **Cause:** The stream must exist until its RST is delivered, and the listing omitted only unused streams of the API.
- **Fix:** Listings also omit a stream whose SYN was refused. The leader sets `Detach.OmitsEvent`, once no gateway runs 0.4, which withholds its `cancelled` event and leaves the replay of earlier logs unchanged.
- **Test:** `TestRefusedConnectionIsNotListed`, `TestRefusedConnectionHasNoCancelledEvent`.
