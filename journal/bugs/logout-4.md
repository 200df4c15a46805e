# logout-4: a delivered session is reported as abandoned

This page describes release 0.3. [A later decision](../stream-ends-and-stalls.md) closes what it leaves open.

- **Found by:** a model tester of the fixes of [hangup-1](hangup-1.md).
- **Symptom:** 1 of 45 sessions with 20,000 echoed bytes was `abandoned`, and 0 of 45 with 10 bytes.
- **Cause:** From reading: `abandonStream` counts bytes whose receipt is only late.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `logout-4`. It depends on timing, and can pass.
- **Cost:** None, since no code changed.
