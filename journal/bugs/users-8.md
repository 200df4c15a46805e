# users-8: a large file was exported without its `stored` event

**Found by** a model tester of the clients.

**Symptom.** After a restart of the gateways and 15 s of failed object reads, a file with moved parts reached the bucket and gave no event.

**Cause.** Without the headers of the moved parts, the file seemed incomplete, so its last parts moved too. `FinishStreams` took a file without an inbox stream for one that was finished earlier.

**Fix.** While a payload has a moved part with an unknown header, each of its files keeps one part in the inbox. A file of only moved parts gets its event if this export created the object.
Moving nothing in that state was rejected: one unreadable object would stop the downlink for good.

**Test.** `TestFileKeepsAnInboxStreamWhileAMovedPartIsUnreadable`, `TestFileOfOnlyMovedPartsHasAnEventWhenItIsCreated`.

**Cost.** Up to 16 MiB of the share for each incomplete file, while such a part exists.
