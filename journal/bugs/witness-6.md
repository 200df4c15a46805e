# witness-6: a concurrent `send` reversed two TCP commands

Status: fixed.

Found by a model tester of recorded histories.

**Symptom.** With a last ACK that was 0.4 s late, the payload accepted two commands in reverse order. Without any fault, 25 commands on a 200 ms round trip had 10 inversions.

**Cause.** A stream that joins its class after a later one was released moves to the end. It also passed later streams that were still tentative. Those had no released successor, and joined at their old positions.

**Fix.** From command revision 5, a joining stream also moves if an older, unreleased one has a higher position. An index of the moved streams answers that without a scan of the queue.
Moving every stream that has any successor is simpler, but was rejected by reading: it would put a dependent behind later, unreleased streams that it precedes today.

**Test.** `TestLateStreamStaysBeforeLaterTentativeOnes` fails without the fix. On real processes both cases keep the order, with 0 inversions in 25.

**Cost.** One index entry for each moved stream until its release.
