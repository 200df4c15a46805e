# A stream that had waited for the link failed at a closed port

Model testers of histories and of the edge found it; it is also edge-13.

**Cause.** The wait was measured until the release, which can long precede transmission.

**Fix.** The receiving side derives the stream's age from its connect deadline and lifetime.

**Test.** `TestStreamThatWaitedAfterItsReleaseHasNoLiveClient`.

**Cost.** A live client whose stream takes over 2 s to arrive gets no RST from a closed port.
