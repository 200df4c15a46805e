# limit-10: without `CAP_LEASE`, a file can be unlinked while it is open

Found by a model reviewer of the documented limits.

**Symptom.** By reading: a writer of another user pauses for over an hour, and 4 GiB of later files evict its file from `.passvpn/sent`. Its later bytes are lost.

**Cause.** Linux tells an unprivileged process nothing about the descriptors of another user, and the manual gave no service unit.

**Fix.** Root without `CAP_LEASE`, as in a container, takes the lease as the file's owner, and the manual has a unit. Any other agent [follows the outbox with inotify](../sent-files.md#writers), and never unlinks a file that it has seen open.

**A first fix went too far.** It evicted none of another user's files before a reboot. A model tester saw that fill the disk of a set-up that 0.4 documents, with no event on the ground. Such files are evicted for their space again, those with the least risk first.

**Open.** A writer that opened its file before the watch saw it, and then pauses for an hour, is invisible. [No way to detect it exists](../sent-files.md#writers). Its file is evicted last, and the agent records a `file_lost` event at once if it is still open (`TestLinuxFileThatIsEvictedWhileOpenIsReportedAfterARestart`). Only a crash between the unlink and that record, or another operating system, leaves the loss silent. `TestLinuxWriteToAnEvictedFileIsReported` expects that loss.

**Test.** `TestLinuxOtherUsersFilesDoNotFillTheDisk`, `TestLinuxFileThatWasSeenOpenOutlastsALackOfSpaceAndARestart`, `TestLinuxFilesThatWereSeenClosedAreEvictedFirst`, `TestLinuxEvictionSparesAFileWithAnUndetectedWriter`, `TestLinuxRootWithoutCapLeaseDetectsAnotherUsersWriter`.
