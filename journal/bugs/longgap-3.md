# longgap-3: a resumed `proxy` session stayed `abandoned` and `bulk`

**Found by** a model tester of real gaps. After a laptop slept, scp had no byte to write until the next pass, and the demoted stream missed that pass.

**Cause.** Only an append undid the abandonment.

**Fix.** An upload request that attaches to an abandoned stream logs `Resume`.

**Test.** `TestUploadThatAnotherRequestContinuesIsNotAbandoned` (httpapi).

**Cost.** A new logged command.
