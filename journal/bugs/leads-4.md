# A stream was `delivered` before its FIN

- **Found by:** a model tester that followed other testers' leads.
- **Symptom:** A FIN saved in a gap released an `--after` command although the payload never got it. A payload's empty stream was `delivered` to a device that had never been online.
- **Cause:** The outcome compared only byte counts.
- **Fix:** `delivered` needs the FIN's ACK, or the receiver's own close, in both directions. An empty stream from a payload expires at its connect deadline.
- **Test:** `TestUploadIsDeliveredOnlyWithItsFIN`, `TestEmptyDownlinkStreamIsDeliveredOnlyWithItsFIN`, `TestDownlinkStreamFailsIfItsReceiverResetsBeforeTheFIN`.
- **Cost:** One stored field. The outcome of a stream whose FIN is saved in a gap waits for the next pass.
