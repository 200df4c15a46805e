# outbox2-3: unnamed parts are not renewed

Found by a model tester.

**Symptom.** Behind a NAT that changes source ports, a file's parts came down six days apart, and the agent deleted it. 25 days later the first part had expired, so `receive` could never join the file.

**Cause.** The ground renews a complete file's parts by their numbers, which it lacked for an unnamed stream.

**Fix.** That of [outbox2-2](0.4-outbox2-2.md): every part that counts has a key.

**Test.** Those of outbox2-2, with `TestPartsInTheInboxAreSavedAndRenewed`.
