# sockets-2: `push --after` does not follow a resent file

- **Found by:** a model tester of the clients.
- **Symptom:** After the trigger of [sockets-1](sockets-1.md), the dependent's command ran first, in 2 of 2 runs. 73b1aa6 has it too.
- **Cause:** From reading: the rejected delta's stream is `delivered`, which releases the dependent.
- **Fix:** Open. None was tried.
- **Test:** The expected failure `sockets-2`, whose control passes.
- **Cost:** None, since no code changed.
