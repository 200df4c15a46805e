# ninth-4: above the downlink limit, a kept reply is discarded before its replacement is stored

Status: open. Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull above the limit filled its disk. At a repeat on the full disk, the path had other content, which did not fit either. The first version was lost, with a notice. The newer one stayed in custody.

**Cause.** The freed start of the kept reply exists only in the partial file, which the newer reply overwrites. `checkNewerReply` therefore discards the kept reply at the newer one's receipt.

**Why it remains.** No fix has been tried. Keeping both needs a second partial file, for which the full disk has no space. Refusing the newer reply would also block a smaller version that fits.

**Test.** `test/knownbugs/shares/kept_reply_at_limit.py replaced_source`. It passes with `--below-limit`.
