# files-35: a push sent a whole file for one changed byte

Status: open. The fix below caused transfer-4 and transfer-7, and is undone. A machine without a copy still sends the whole file once its signature is evicted.

Found by a model tester of file transfers.

**Symptom.** The file had last been pushed inside a directory, or another machine pushed it after 34 other pushes.

**Cause.** Bases were looked for only among jobs with the same operation. The gateways keep 1 MiB of signatures for each customer and spacecraft.

**Fix.** The client takes the base from its copy of the directory, and the agent keeps the large files of a directory as bases.

**Test.** `TestShortestKnownBaseIsUsed`.

**Cost.** Those files count towards `base_limit_bytes`.
