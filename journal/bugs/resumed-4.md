# resumed-4: a pull cancels its only reply in favour of a cancelled one

Found by a model tester of resumed file transfers. It is a regression of the fix of [ninth-4](ninth-4.md).

**Symptom.** A pull kept a reply on a full disk, and its repeat was interrupted during a newer one. The user cancelled the first stream, and the payload removed the file.
The next repeat cancelled the newer reply and stored nothing. For a directory, it stored every file, but failed with "no such file".

**Cause.** Nothing checked that the kept reply was still in custody. Its start took the space that the newer reply needed, and `restoreKeptReply` followed every failure of the newer one.

**Fix.** `removeLostKeptReply` frees a kept reply that the gateways no longer have: at the start of a repeat, after a storage error, and before the comparison of two directory replies.
A newer reply that an earlier call requested is no longer cancelled for a storage error. The pull fails, and names both streams.

**Test.** `TestLinuxFullDiskDiscardsNoReplyOfAnEarlierPull` and `TestLinuxNewerDirectoryReplyReplacesACancelledOne`. On real processes, the file was stored in 2 of 2 runs, against 0 of 1 before.

**Cost.** Each check takes two requests. While two replies are kept, the pull asks for no third one.

## The reply to the same call's request

**Symptom.** A repeat on a full disk cancelled the reply to its own request if that did not fit either. Its content was lost once the payload removed the file.
From reading, and then in a test, a repeat in a gap also cancelled a newer reply that was paused behind the kept one.

**Failed attempt.** Keeping every such reply failed `TestLinuxKeptReplyOutlastsANewerOneThatLacksItsFiles`: one plain repeat kept a second copy of an unchanged directory, and no later repeat asked the payload again.

**Fix.** Both replies stay, unless both are whole in custody and the kept one has each file of the newer one, with the same digest. The comparison waits up to 10 s for the rest of the newer reply.
A list of kept replies was rejected: a retry loop on a growing log would fill the customer's downlink share.

**Tests.** `TestLinuxKeptReplyOutlastsANewerOneThatDoesNotFit`, `TestLinuxFullDiskKeepsOneReplyOfAnUnchangedDirectory` and `TestLinuxNewerReplyThatIsPausedInAGapStaysInCustody`.
On real processes, the newer content of a file and of a directory was stored, and two repeats for an unchanged directory kept one reply (1 run each). The pause was not run on real processes.

**Cost.** Two replies that do not fit need space or a `stream cancel`, even once the payload has smaller content. The error says so.
From reading, a second copy of an unchanged directory stays until the next repeat if it takes over 10 s to arrive, and until it is stored if the two exceed the downlink limit.
