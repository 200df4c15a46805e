# outbox2-2: an unnamed part that has left the inbox counts as present

Found by a model tester. Open.

**Symptom.** The agent deleted an 80 MiB file whose first part had been cancelled in the inbox, behind a NAT that changes source ports.
With UDP port 7070 blocked, it did so after that part had expired during 31 days in which the payload's clock stood still.

**Cause.** The ground cannot look up an [unnamed stream](0.4-files2-2.md). It infers its presence from the generation, and from an age that the agent measures.

**What to try.** Put the stream's number in the inbox's answer before the FIN, on a new port that agents of 0.4 do not use. Every confirmed stream then has a key, and the inference can go.

**Test.** `TestUnnamedPartThatHasLeftTheInboxIsMissing`, an expected failure.
