# sockets-1: `push --wait` renews a lifetime

- **Found by:** a model tester of the clients.
- **Symptom:** The payload had edited the base of a delta. With `--lifetime 20s`, the `--then` command ran after 28.6 and 28.7 s, and the push exited 0. 73b1aa6 has it too.
- **Cause:** From reading: `WaitForJob` resumes an `interrupted` target without a deadline check, and `StartAttempt` sets a new deadline.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-1`, whose control passes.
- **Cost:** None, since no code changed.
