# ninth-2: a pull that could not save its record left a stream that held the downlink limit

Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull of 40 MiB, with a limit of 16 MiB, failed because the disk of its state directory was full. With free space, its repeat did not end within 35 s.

**Cause.** `sendRequest` left its stream open if `saveRecord` failed. No repeat could find that reply, so nothing freed it.

**Fix.** `sendRequest` cancels the stream.

**Test.** `TestLinuxPullCancelsARequestThatItCannotRecord`. On real processes, the repeat now succeeds.

**Cost.** One more request on that error path.

## A kill, or a failed cancellation

**Cause**, from reading. The request was uploaded before the record was saved, so either still left an unrecorded reply.

**Fix.** The record is saved between the stream's open and its first byte. A repeat cancels a recorded stream that lacks its request, and sends another.

**Test.** `TestPullRecordsItsStreamBeforeItUploadsTheRequest`. That moment of a kill was not tried on real processes.

**Cost.** A kill before the record leaves an empty stream, which gets no reply.
