# passes-5: a small command runs after its deadline

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A second write on a connection reached the payload 7 s after its deadline.
- **Cause:** A stream of up to 512 bytes on which the spacecraft had not reported carried only its connect deadline. That limits nothing once the stream is connected.
- **Fix:** Both exemptions are deleted, so every byte crosses the link with its deadline. A spacecraft of 0.4 already applies it.
- **Test:** `TestP5SmallWriteToAnUnreportedConnectionKeepsItsDeadlineOnBoard`, `TestEveryByteCrossesTheLinkWithItsDeadline`.
- **Cost:** By the encoding, up to 7 bytes for the first new stream of a segment, and up to 3 for each further one.
