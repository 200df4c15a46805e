# ninth-4: above the downlink limit, a kept reply is discarded before its replacement is stored

Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull above the limit filled its disk. At a repeat on the full disk, the path had other content, which did not fit either. The first version was lost, with a notice. The newer one stayed in custody.

**Cause.** The freed start of the kept reply exists only in the partial file, which the newer reply overwrites. `checkNewerReply` therefore discards the kept reply at the newer one's receipt.

**Fix.** The partial file is truncated to that start and renamed, and the newer reply gets an empty one. The start is removed once the newer reply is stored, and renamed back if that fails.
Its name has the kept stream's hash, so a killed pull needs no record of the rename.

**Test.** `TestLinuxKeptReplyWithAFreedStartLastsUntilANewerOneIsStored`. On real processes, 40 MiB with a limit of 16 MiB and a disk of 25 MiB were stored from the first reply, after a repeat that found other content.

**Cost.** A newer version must fit beside that start, and comes down behind the kept reply. If it does not, both stay ([resumed-4](resumed-4.md)).
