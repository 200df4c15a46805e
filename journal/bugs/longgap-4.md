# A restarted spacecraft waited 20 s before it trickled

- **Found by:** a model tester of gaps of real length.
- **Symptom:** A restart of 25 s left nginx without a byte for 63 s.
- **Cause:** A rebuilt connection counted as just written to, and so did the skip of a byte that the payload already had.
- **Fix:** A rebuilt connection skips such bytes, and writes its next byte at once.
- **Test:** `TestRestartedSpacecraftTricklesAtOnce`.
- **Cost:** Each restart uses one of the 512 held bytes.
