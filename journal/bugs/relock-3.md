# relock-3: a keyed `send` that is killed before its upload cannot be repeated after its lifetime

This page describes release 0.3. [A later decision](../unused-streams.md) closes what it leaves open.

Open. Found by a model tester of `awaits_upload`. It is a regression of the fix of [old-26](old-26.md), with its commit 88385627.

**Symptom.** In a pass, `send --idempotency-key` gets SIGKILL between its open and its upload.
After the lifetime of 8 s, every repeat exits 4 with `expired` and "0 of 0 saved bytes delivered", also once the stream is archived. No saved byte is lost, and the outcome is true.
A repeat within the lifetime delivers. So does the late repeat with b2624549, to a server without an idle timeout.

**Cause, from reading.** `claimStream` sets `WasAttached`, so the empty stream expires with its key instead of being withdrawn.

**Fix.** None was attempted. `awaits_upload` stays, because without it a delayed open gives the payload an empty connection.

**Test.** The expected failure `test/knownbugs/streams/killed_send_expires_with_key.py` showed it in 2 of 2 runs. Its control passed.

**Cost.** None, since no code changed.
