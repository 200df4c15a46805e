# redial-2: a command ran after its lifetime

- **Found by:** a model tester of the fixes to the agent and `pull`.
- **Symptom:** With a lifetime of 5 s, a command ran when its server started after 25 s.
- **Cause:** The redial had no deadline, because a request does not tell the agent the push's lifetime.
- **Fix:** The agent dials once. The older case, a wait behind another command, is open: it needs a deadline in the protocol that does not rely on the payload's clock.
- **Failed attempt:** An agent that had waited over 1 s for another installation answered `StatusIncomplete`, so that the gateways, which know the lifetime, decided on a repeat.
  The expected failure then passed. But with LOS during the wait, a command that the unchanged agent ran in the gap was not run there, and its lifetime of 30 s ended (1 run each). It was not kept.
- **Later fix:** The request carries the deadline; see [Jobs](../jobs.md).
- **Test:** `TestBusyAgentSendsNoCommandAfterItsLifetime`.
- **Cost:** That of redial-1.
