# streams-1: an upload that became `bulk` blocked its engineer's later commands

**Found by** a model tester of streams, in a recorded history.

**Symptom.** Behind a colleague's normal backlog, an engineer saved an unstaged upload and a command, and the upload was then demoted. In a pass of 40 s neither that command nor a later one arrived, and the later one expired.

**Cause.** A released stream keeps its position in the order of connections, but its opening was released and scheduled as `bulk`. The spool hid that only if it had both openings.

**Fix.** An opening inherits the highest priority of the released streams that must connect after it (`link/openingpriority.go`). The rest of the stream keeps its own.

**Rejected.** Sending every demoted opening at its old priority needs no state, but would connect an upload for which nothing waits, and make the demotion of a small stream useless.

**Test.** `TestOpeningHasThePriorityOfTheStreamsThatWaitForIt` (linkdriver). With separate processes both commands arrive, with 3,584 bytes of the upload: after `stream priority`, after an abort, and after an abort with a station's restart.

**Cost.** A map entry for each unconnected stream with a neighbour in that order. An opening that is already in a spool keeps its inherited priority there if the successor is demoted or cancelled later.
