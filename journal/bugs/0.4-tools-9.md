# tools-9: a restored job with `--after` a stream never got its receipt

- **Found by:** a model tester.
- **Symptom:** Each retry failed, and advised another.
- **Cause:** The lost dependency failed the attempt before it asked the agent.
- **Fix:** A transfer in doubt whose dependency has failed or is unknown sends a query. Without a receipt, the message names the dependency.
- **Test:** `TestRetryWithoutItsDependencyOnlyAsksForTheReceipt`.
