# core-3: a staged stream whose priority changes overtakes earlier ones

Found by a model tester of the core. Command 49 was accepted before 33 earlier ones.

**Cause.** The ground kept the stream's order, but sealed its opening again with the new priority, by which the spacecraft chose its dial queue.

**Fix.** An opening has the priority that orders the stream.

**Test.** `TestOpeningKeepsThePriorityThatOrdersTheStream`.

**Cost.** The reply of such a stream has the old priority.
