# limit-4: a `--then` command was dropped after five minutes

- **Found by:** a model reviewer of the limits.
- **Symptom:** Its port opened later, within the job's lifetime, and no retry sent it.
- **Cause:** The redials had a timeout of their own.
- **Fix:** The agent dials until the deadline, and the target's message names the port.
- **Test:** `TestClosedPortIsDialledUntilTheDeadline`.
- **Cost:** With a mistyped port, `--wait` waits for the whole lifetime.
