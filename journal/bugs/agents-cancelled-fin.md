# A stream was `cancelled` although its payload had read every byte and the FIN

Found as a lead by a model tester of file agents and clients, once in 3,705 streams under faults. A model reproduced it in the edge's fixture, with a payload whose ACKs took 500 ms.

**Cause.** A cut waited for the ACKs of sent bytes, but not for that of a sent FIN. `delivered_bytes` was right, but the state suggested that the command had not run.

**Fix.** The cut waits up to the same 1 s for the FIN's ACK, and the stream is then `delivered`.

**Test.** `TestCutWaitsForTheACKOfAFINThatMayHaveBeenSent`.

**Cost.** A cancellation between the last byte's ACK and the FIN's resets the connection up to 1 s later. If that ACK does not arrive, the edge cannot know whether the FIN did: the stream is `cancelled` with all bytes delivered.
