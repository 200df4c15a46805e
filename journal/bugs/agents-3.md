# agents-3: a job whose command had run ended `superseded`

Found by a model tester of the file agent and the clients.

**Symptom.** The `--then` command restarted the agent, and a second push took the path before the gateways asked for the lost receipt. `superseded` says that no command was sent, so an engineer would send it again.

**Cause.** A path has one record on the payload, and the later job overwrote the receipt.

**Fix.** A command's receipt has its own record, by path and version. A command that a restart cut gets it before the path's record is overwritten. The agent marks `superseded` with `IsCommandUnsent`.
Without that mark, as from an agent of 73b1aa6, a transfer in doubt with a command ends `command_failed`, which says that it may have run.

**Tests.** `TestReceiptOfACommandOutlastsALaterPush` (agent), `TestJobIsSupersededOnlyIfItsCommandCannotHaveRun` (fileservice).

**Cost.** One file of up to 17 KiB stays on the payload for each command. With an old agent, such a job is `command_failed` even if it was never installed.
An old agent's record of a command with an empty reply looks like that of a plain push. If its receipt is lost, and the agent is upgraded and a later push installed before the gateways ask again, the job still ends `superseded`.
