# resumed-4: a pull cancels its only reply in favour of a cancelled one

Found by a model tester of resumed file transfers. It is a regression of the fix of [ninth-4](ninth-4.md).

**Symptom.** A pull kept a reply on a full disk, and its repeat was interrupted during a newer one. The user cancelled the first stream, and the payload removed the file.
The next repeat cancelled the newer reply and stored nothing. For a directory, it stored every file, but failed with "no such file".

**Cause.** Nothing checked that the kept reply was still in custody. Its start took the space that the newer reply needed, and `restoreKeptReply` followed every failure of the newer one.

**Fix.** `removeLostKeptReply` frees a kept reply that the gateways no longer have: at the start of a repeat, after a storage error, and before the comparison of two directory replies.
A newer reply that an earlier call requested is no longer cancelled for a storage error. The pull fails, and names both streams.

**Test.** `TestLinuxFullDiskDiscardsNoReplyOfAnEarlierPull` and `TestLinuxNewerDirectoryReplyReplacesACancelledOne`. On real processes, the file was stored in 2 of 2 runs, against 0 of 1 before.

**Cost.** Each check takes two requests. While two replies are kept, the pull asks for no third one.

**Open.** A newer reply that the same call requested is still cancelled if it does not fit (`files/full_disk_cancels_newer_reply.py`). The payload had that content during the call, and the pull fails.

**Failed attempt.** Keeping that reply too, by omitting `IsEarlierReply` before `describeBothReplies`, failed three tests of kept replies. Two only expect the older content.
`TestLinuxKeptReplyOutlastsANewerOneThatLacksItsFiles` shows the cost: one plain repeat keeps a second copy of an unchanged directory in the downlink share, and no later repeat asks the payload again.
A complete fix needs a list of kept replies, and a comparison of two directory replies that are both in custody.
