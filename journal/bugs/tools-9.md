# tools-9: a piped send to a closed port could not be retried

Found by a model tester of the tools.

**Cause.** The fix of api-3 delays the FIN of a running pipeline by 0.1 s. The stream failed meanwhile, and a failed stream takes no FIN.

**Fix.** `send` delays the open of such a stream by the same time.

**Test.** `TestShortPipelineEndsWithoutDelayAfterTheOpen`.

**Cost.** A running pipeline starts 0.1 s later. As before, a stream that fails while its producer still runs has no FIN, and is sent again instead of retried.
