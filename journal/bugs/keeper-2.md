# An override lost a gateway replacement

Status: open if the override's leader has not seen the replacement. The removed gateway is also registered again.

Found by a model tester of the operator's tools.

- **Symptom.** After an override from a gateway that had missed `replace-gateway`, the new gateway was not registered, and two shards had no leader although it held their commits. If the surviving control log had four voters, that group had none either.
- **Cause.** The stations' change log has no gateways or placements, and the override ignored the later ones that the leader had from its peers. It also removed a silent voter only from a pair.
- **Fix.** The override's command carries the latest membership of the leader's view or `generation` file. It adds the gateways, and takes each placement with a higher epoch. A gateway that was removed stays registered as draining. `remove-gateway` can be repeated for it; that failed on the replayed tombstone. An overridden replica also removes one voter if exactly half of four or more are silent.
- **Failed attempt.** At first every overridden replica with a current log forced that removal. Two of them then had different commits at one index, and one erased itself. Now only the lowest ID of equal logs does.
- **Tests.** `TestOverrideKeepsTheMembershipThatTheLeaderHasSeen`, `TestOverrideResumesFourVotersOfWhichTwoAreSilent` (3,000 seeds), `TestGatewayWithAReplayedTombstoneCanBeRemoved`. `split/override_loses_gateway_replacement.py` holds without a flag, and with `--added-first`.
- **Cost.** A new field of the override's command.

**What remains** (the expected failures `keeper-2`).

- With `--unseen`, every gateway that knows the replacement is down during the override. The new gateway is refused when it returns, so it cannot report. A fix needs the membership in the stations' change log, which was not attempted.
- With `--removed`, the removed gateway is registered until the removal is repeated. Retiring it in the override was rejected: that is irreversible, and a surviving log may need its vote.
