# A payload that repeated its port and ISN was refused

A model tester of leads found it.

**Cause.** The SYN had the key of the payload's earlier, detached stream.

**Fix.** On board, the key is then extended by that stream's number.

**Test.** `TestPayloadMayRepeatItsPortAndInitialSequenceNumber`.

**Cost.** One more call for each such stream that is still on board.
