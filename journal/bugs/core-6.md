# Idempotency keys that differed only in bytes that are not UTF-8 were one key

- **Found by:** a model tester of the core.
- **Symptom:** The second of two commands with Latin-1 keys was taken for a repeat, and never sent.
- **Cause:** JSON replaces such bytes with U+FFFD.
- **Fix:** The gateway rejects a key with U+FFFD, which covers older clients too.
- **Test:** `TestIdempotencyKeyThatIsNotUTF8IsRejected`.
- **Cost:** Scripts with such keys must change them.
