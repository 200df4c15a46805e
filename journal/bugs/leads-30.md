# A restart in a gap stopped the dialling of a stream

A model tester of leads found it. The stream waited for the next pass, although its port had opened.

**Cause.** Only memory recorded that its predecessor, which was delivered in the gap, had been offered in order.

**Fix.** A connected predecessor blocks only while an older stream of its payload, engineer and priority has yet to be offered.

**Test.** `TestSuccessorOfAFinishedConnectionIsOfferedAfterARestart`.

**Cost.** A scan of the waiting streams in that case.
