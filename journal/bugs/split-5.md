# The help of `cluster write-config` promised a new key

Found by a model tester of partitions and overrides. It was a regression from review-5.

- **Symptom.** The key stayed the same.
- **Cause.** The help was not changed with the command.
- **Fix.** The help says that the key stays. docs/internals/node-connections.md has the steps for a new one.
- **Test.** None in Go, since only a help text changed. The tester's script passes.
- **Cost.** None.
