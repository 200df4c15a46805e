# users-2: deleted pushes filled the payload's disk

**Found by** a model tester of the clients.

**Symptom.** On a disk of 100 MiB, the third push of 30 MiB failed, although the others had been deleted. No command freed the space.

**Cause.** Delta bases were limited only to 4 GiB, and the body of a failed push only to seven days.

**Fix.** On Linux, after each installation and deletion, bases that are not installed may take no more than the free space. A push that would not fit first evicts failed bodies and other bases, if it then fits.
A deletion removes the failed bodies of its path. Removing the base with its path was rejected, because the next version would then be sent whole on a large disk too.

**Test.** `TestLinuxDeletedPushesDoNotFillTheDisk`, `TestLinuxBodyOfAFailedPushIsKeptOnlyForItsRetry`. On real processes, 68 MiB are free after each of four deletions.

**Cost.** A delta whose base was evicted ends `interrupted`, and `push --wait` or a retry sends the whole file.
