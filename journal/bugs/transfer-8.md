# transfer-8: hard links and chmod repeated or stopped outbox transfers

Found by a model tester of file transfers.

**Cause.** The fix of files-18 took any new ctime for new content, and the removal of one link sets the ctime of the others.

**Fix.** A new ctime alone neither restarts the settle time nor stops a transfer. The content decides instead: each part must have the CRC-32 that it had when the file was hashed, and a confirmed file with a new ctime is hashed again before it is kept as confirmed or removed.

**Test.** `TestChmodNeitherDelaysNorRepeatsATransfer`, `TestHardLinksAreRemovedAfterOneTransfer`, `TestPartOfOtherContentIsNotConfirmed`, `TestConfirmedFileIsSentAgainOnlyWithNewContent`.

**Cost.** Two CRC passes over a large file, and one more read of a file whose ctime has changed, during which the outbox does not scan.
