# jobs-2: a pull to a full disk discarded its reply (also jobs-4)

Found by a model tester of file transfers and clients.

**Symptom.** The rest of a reply whose file was gone from the payload was lost. In jobs-4, a regression from transfer-5, the pull sent seven requests, or waited for the next pass without naming the disk.

**Cause.** Any error cancelled the stream and freed what was read, and ENOSPC counted as an interruption whenever the reply had a local copy.

**Fix.** An error of the local file system ends the pull at once. It neither cancels nor frees the stream, and keeps the local copy if the gateways have freed its start. A copy that the gateways duplicate is removed, and the same stream read once more.

**Test.** `TestLinuxPullToAFullDiskKeepsItsReply`.

**Cost.** The reply uses the downlink share until the repeat or its expiry. A name that cannot be created still cancels the reply, which would otherwise fail each repeat. A reply whose start is freed, and whose local copy was given up for space, must be requested again (see agents-5).
