# clients-12: `push --after ""` ignored the flag

Found by a model tester of the clients.

**Symptom.** With an unset shell variable, the push was installed at once.

**Cause.** Only `send` and `stream` rejected empty values.

**Fix.** `push` rejects an empty `--after`, `--then` or `--base`, and `receive` an empty `--target`.

**Test.** `TestEmptyTransferFlagsAreUsageErrors`.

**Cost.** A script that passes an empty value must omit the flag.
