# ninth-2: a pull that could not save its record left a stream that held the downlink limit

Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull of 40 MiB, with a limit of 16 MiB, failed because the disk of its state directory was full. With free space, its repeat did not end within 35 s.

**Cause.** `sendRequest` left its stream open if `saveRecord` failed. No repeat could find that reply, so nothing freed it.

**Fix.** `sendRequest` cancels the stream.

**Test.** `TestLinuxPullCancelsARequestThatItCannotRecord`. On real processes, the repeat now succeeds.

**Cost.** One more request on that error path. From reading, the stream still stays until it expires if the client is killed before it saves the record, or if the cancellation fails too.
