# connector-4: a stored listing omitted a push in doubt, without a warning

**Found by** a model tester of the file connectors.

**Symptom.** A file was installed in an uplink-only pass, and its job's lifetime ended before the next two-way pass. `file list --cached` had neither the file nor a message.

**Cause.** `GetManifest` warned only of directories and images, and ignored `IsInDoubt`, also for a deletion.

**Fix.** The message names a push or deletion that ended in doubt since the listing, if it overlaps the listed path, and no later push has installed that file.

**Test.** `TestManifestNamesAJobInDoubt`. On real processes, the listing has the message.

**Cost.** None.
