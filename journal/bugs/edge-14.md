# A SYN from a reused port was refused in a takeover

A model tester of the edge found it, in 1 to 4 of some hundred connections.

**Cause.** The takeover rebuilt the flow's earlier connection while the new stream was committed.

**Fix.** The SYN waits up to 30 s for that connection's end.

**Test.** `TestSYNWaitsForTheEarlierConnectionOfItsFlow`. One run of the script refused none of 1,600.

**Cost.** None.
