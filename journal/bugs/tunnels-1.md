# tunnels-1: a stopped agent dropped an unsent `--then` command

Status: the closed port is open (expected failure `tunnels-1`). The redial below and its test were removed, because it caused [redial-1](redial-1.md), [redial-2](redial-2.md) and [redial-3](redial-3.md).

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After SIGTERM during an installation, the job ended `command_failed`, and the command was never sent. So did a push that reached the agent at a boot, 8 s before the command's server listened.
- **Cause:** The agent saved a failed dial, which proves that nothing was sent, as the final receipt.
- **Fix:** An agent that stops before it has written a byte of the command keeps the body and gives no receipt, so the repeat installs the file and sends the command. In its first minute, it also redialled each second. The record that prevents a second run precedes each dial, and is withdrawn only if no byte was written.
- **Test:** `TestCommandRunsOnceAcrossAShutdown` fails without the fix. With separate processes the server got the command once in both cases.
- **Cost:** In that minute, a command to a wrong port delays its failure and other installations. Later, a closed port ends the job at once, and its message says that the command was not sent. An unlimited redial would block installations for good.
