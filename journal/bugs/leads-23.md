# leads-23: a refused removal had deleted the payloads

**Found by** a model tester who followed earlier testers' leads. A datagram was saved during the command.

**Cause.** The removal was two changes, with a check between them.

**Fix.** It is one change, after which the queue still runs.

**Test.** Only the script has the race; `TestStreamOutlivesTheRecordsThatItNames` covers the outcome after the removal.

**Cost.** Traffic that is saved between the check and the commit fails or expires, with its event.
