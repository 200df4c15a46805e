# redial-2: a command ran after its lifetime

- **Found by:** a model tester of the fixes to the agent and `pull`.
- **Symptom:** With a lifetime of 5 s, a command ran when its server started after 25 s.
- **Cause:** The redial had no deadline, because a request does not tell the agent the push's lifetime.
- **Fix:** The agent dials once. The older case, a wait behind another command, is open and was not attempted: it needs a deadline in the protocol that does not rely on the payload's clock.
- **Test:** That of [redial-1](redial-1.md), and the expected failure `redial-2`.
- **Cost:** That of redial-1.
