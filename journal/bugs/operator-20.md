# operator-20: a revocation missed a stream that the device had resumed

**Found by** a model tester of the operator's tools. Its bytes reached the payload.

**Cause.** A stream named only the device that opened it.

**Fix.** It also records each device that appends or retries.

**Test.** `TestRevocationCancelsAStreamThatTheDeviceResumed`.

**Cost.** New fields in commands and streams.
