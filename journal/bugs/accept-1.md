# accept-1: streams without a request can fill the agent's accept limit

This page describes release 0.3. [A later decision](../unused-streams.md) closes what it leaves open.

Status: open. It is the remainder of [idle-agent-connections](idle-agent-connections.md), which has the rejected fixes.

- **Found by:** a model, by reading.
- **Symptom:** With an `RLIMIT_NOFILE` of 1,024 and 300 empty streams, a pull got no reply in 20 s. With 4,096 it succeeded.
- **Cause:** Each such stream holds a descriptor, and the agent cannot tell it from one whose request waits for the next pass.
- **Test:** The expected failure `accept-1`.
