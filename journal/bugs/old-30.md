# A hung data loop blocked checkpoints and SIGTERM

Found by a model that read the code; no input is known that hangs a loop.

- **Symptom.** Not observed on a running cluster. In a test, `Runtime.Run` never returned.
- **Cause.** A checkpoint needs the state of every shard, and the shutdown waited for every loop.
- **Fix.** The shutdown abandons a stalled loop, and the services that wait for it. After a stall of a minute, the gateway logs its stacks, hands over and exits with an error, and its service unit restarts it.
- **Tests.** `TestRunReturnsDespiteAHungDataLoop`, `TestOnlyADataLoopThatStaysStalledRestartsTheGateway`.
- **Cost.** No checkpoint completes in that minute.
