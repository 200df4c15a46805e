# ninth-1: a repeated pull reads a newer reply slowly, behind its own kept reply

Found by a model tester of the fix of [agents-5](agents-5.md).

**Symptom.** A pull above the downlink limit filled its disk. A repeat on the full disk sent a new request, and got SIGINT or SIGKILL.
With free space, the next repeat read 6 MB in 35 s on a link of 200 Mbit/s. The customer's other pulls from that spacecraft timed out too.

**Cause**, from reading. The record has both streams. `fetchWithRetries` reads the newer one first, while the kept one fills the limit.
`errReplyPaused` needs over three pauses at one offset, but each acknowledgement advances the offset.

At the limit, a reply gets a short window whenever its reader frees every byte. The client noticed each pause only after 1 to 2 s without progress, so it got one window in 2 s.

**Fix.** After a reply's first pause, the client checks after 20 ms without progress. Each check that finds no pause doubles that, up to 1 s. `stream read --release` and `send` use the same code.

**Rejected.** A count of pauses across offsets would cancel a newer reply that may be the only copy. Reading the kept reply first would overwrite the newer one's bytes in the partial file.

**Test.** `TestReplyThatPausesAfterEachWindowContinuesWithoutAnIdleSecond`. On real processes, the repeat read its 16.8 MB in under 8 s.

**Cost.** A few more requests after a pause. Behind a full limit, a reply still gets only one window for each round trip to the spacecraft.
