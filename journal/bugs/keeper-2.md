# An override lost a gateway replacement

Status: open if neither the override's leader nor the deployment directory has seen the replacement.

Found by a model tester of the operator's tools.

- **Symptom.** After an override from a gateway that had missed `replace-gateway`, the new gateway was not registered, and two shards had no leader although it held their commits. If the surviving control log had four voters, that group had none either.
- **Cause.** The stations' change log has no gateways or placements, and the override ignored the later ones that the leader had from its peers. It also removed a silent voter only from a pair.
- **Fix.** The override's command carries the latest membership of the leader's view or `generation` file. It adds the gateways, and takes each placement with a higher epoch. A gateway that was removed stays registered as draining. `remove-gateway` can be repeated for it; that failed on the replayed tombstone. An overridden replica also removes one voter if exactly half of four or more are silent.
- **Failed attempt.** At first every overridden replica with a current log forced that removal. Two of them then had different commits at one index, and one erased itself. Now only the lowest ID of equal logs does.
- **Tests.** `TestOverrideKeepsTheMembershipThatTheLeaderHasSeen`, `TestOverrideResumesFourVotersOfWhichTwoAreSilent` (3,000 seeds), `TestGatewayWithAReplayedTombstoneCanBeRemoved`. `split/override_loses_gateway_replacement.py` holds without a flag, and with `--added-first`.
- **Cost.** A new field of the override's command.

## When no running gateway knows the replacement

- **Symptom.** With `--unseen`, the new gateway was refused when it returned, and two shards stayed without a leader. With `--removed`, the removed gateway stayed registered.
- **Fix.** `override-recovery` sends the membership that the deployment directory has recorded, as a third source. That needs no new stored format, unlike a membership in the stations' change log.
  The control leader removes a draining gateway whose tombstone was replayed, once it is in no group. Retiring it in the override was rejected, because a surviving log may need its vote.
- **Tests.** `TestOverrideKeepsAGatewayThatOnlyTheDeploymentDirectoryKnows`, `TestLostRemovalIsRepeatedOnlyForADrainedGatewayWithATombstone`. The script holds with either flag.
  With `--unseen`, shard 2 still loses its command: the override continues it from the old log while the gateway with the later one is down.
- **Cost.** A request field, which the client omits after an earlier gateway has refused it. An added shard that no running gateway holds needs a second `override-recovery`, since its replicas may yet return.

**What remains** (the expected failures `keeper-2`, with `--old-directory`). The directory lacks what followed its last command, such as automatic moves, and a copy lacks what followed the copy.
A station's view has those, but is not authenticated; sealing the membership for the stations was not attempted. A removal is not repeated either if no station returns its tombstone (read, not run).
