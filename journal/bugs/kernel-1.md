# kernel-1: after a leader change, an uplink-only pass carried no live stream

**Found by** a model tester of the core. 73b1aa6 has it too.

**Symptom.** Without a counter, no new stream was transmitted. With one, `--no-staging` streams were not, and later streams waited behind them.

**Cause.** `mayGoLive` required this leader's own handshake, which needs a downlink.

**Fix.** While no route is two-way, a leader without a session releases live streams to the committed boot, as the previous leader would have.
Only the process with that boot's secret opens the permit, and each permit has its own key, so no nonce repeats.
A stream that a recovery override left in doubt still waits for a handshake (`LinkStream.NeedsHandshake`), with its customer's other live streams. So does all live traffic after a refused handshake.

**Test.** `TestNewLeaderSendsLiveStreamsInAnUplinkOnlyPass`. With separate processes, with and without a counter, the pass delivers after a SIGTERM in the gap and after a SIGKILL in the pass.
If the spacecraft also crashed in the gap, each command runs once, in the next two-way pass.

**Cost.** After such a crash, a command that expires before the two-way pass is `unconfirmed` at its deadline, as it is without a leader change.
