# ninth-1: a repeated pull reads a newer reply slowly, behind its own kept reply

Status: open. Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull above the downlink limit filled its disk. A repeat on the full disk sent a new request, and got SIGINT or SIGKILL.
With free space, the next repeat read 6 MB in 35 s on a link of 200 Mbit/s. The customer's other pulls from that spacecraft timed out too.

**Cause**, from reading. The record has both streams. `fetchWithRetries` reads the newer one first, while the kept one fills the limit.
`errReplyPaused` needs over three pauses at one offset, but each acknowledgement advances the offset.

**Why it remains.** No fix has been tried. A count of pauses across offsets would also cancel a newer reply that fits the disk and would complete.
Reading the kept reply first changes the order on which `NewerFiles` relies to keep old content from overwriting new.

**Test.** `test/knownbugs/shares/kept_reply_at_limit.py interrupted_repeat`.
