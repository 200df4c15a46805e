# passes-8: in a gap, an API stream overtakes one that was saved earlier

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Two streams were opened, and uploaded in the other order. The payload accepted them in the order of opening.
- **Cause:** A stream that joined its class moved only behind a released one, and nothing is released in a gap.
- **Fix:** An API stream takes a new position at its first use, if any stream was opened or moved meanwhile. That position also orders the dependents of one stream. A field of the open selects the rule, so that old logs replay unchanged. A TCP connection keeps the order of its SYN: after a change of leader, its confirmation can commit after a later one.
- **Test:** `TestAPIStreamsAreOrderedByTheirFirstUse`.
- **Cost:** New fields in the open and the stream. The rule starts once no gateway runs 0.4.
