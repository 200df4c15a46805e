# partial-4: the start of a second agent fails the first one's push

Found by a model tester of interrupted file transfers. It is a regression of [resumed-1](resumed-1.md).

**Symptom.** Two agents with different addresses shared a directory. The second started while the first decompressed a push, which ended `failed` with `renameat ... no such file or directory`.

**Cause.** `removeTemporaryFiles` assumed that every temporary file belonged to a killed agent.

**Fix.** Each agent holds a shared `flock` of `.passvpn/partial`. A start removes temporary files only if it first gets that lock exclusively. The lock needs no disk space, and ends with its process.

**Test.** `TestLinuxStartKeepsTemporaryFilesOfARunningAgent`. On real processes, the push was installed in 1 of 1 runs, against 0 of 1 before. A single killed agent still recovered its space.

The rest of this bug was fixed later; see [Jobs](../jobs.md).
On Windows, on a file system without locks, and beside an agent of an earlier version, a start still removes them unconditionally.
