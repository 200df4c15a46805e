# chains-4: a priority change put a queued stream behind newer ones

Status: fixed. A regression of the fix of [witness-6](witness-6.md).

Found by a model tester of dependencies.

**Symptom.** After an older connection's last ACK was late, a stream whose priority was raised reached the payload after one that was saved later.

**Cause.** A stream that entered a class moved to its end whenever an older stream had moved past it, also if it only changed its priority.

**Fix.** A priority change moves a stream for that reason only if no newer stream is queued behind it. This changes command revision 5, which no published version has written.

**Test.** `TestPriorityChangeFollowsAMovedStreamOnlyIfNoNewerOneIsQueued` fails without the fix. On real processes the streams arrive in saved order.

**Cost.** With a newer stream queued, the changed stream precedes the older, moved one, as in revision 4.
