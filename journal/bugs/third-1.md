# third-1: a repeated pull on a full disk discarded the only copy of a file

Found by a model tester of the clients' fixes. It was a regression from agents-12.

**Symptom.** A directory's pull failed on a full disk, and the payload then removed the files. A repeat on the still full disk cancelled the kept reply, and exited 0 without them.

**Cause.** The kept reply was freed when any other reply began. A directory has no digest, so every new reply counted as its replacement, even an empty one.

**Fix.** The kept reply is freed once a newer one is stored and has each of its paths, except those that a `file delete` has named since. A notice says so.
Otherwise the pull exits 1, and names the missing file and the stream. A newer reply that the kept one pauses at the downlink limit is cancelled.

**Tests.** `TestLinuxKeptReplyOutlastsANewerOneThatLacksItsFiles`, `TestLinuxKeptReplyOutlastsANewerOneThatDoesNotFit`, `TestLinuxDeletionOrCancellationFreesAKeptReply`.
On real processes with a 3 MiB tmpfs, the repeat now exits 1, and stores the removed 4 MiB file once there is space.

**Cost.** A directory's kept reply is read once more from the gateways, for its paths. If a file that does not fit was removed other than by `file delete`, or the kept reply is incomplete, the pull needs space or `stream cancel`.
A newer version of a path still replaces the kept one. A kept reply that lacks the start of its file is freed when another version begins, because that overwrites the start.
