# upkeep-4: after an override in a pass, a revoked device's cancelled commands run

**Found by** a model tester of the operator's tools. `device revoke` had cancelled four commands while the survivor was down. The override replayed the revocation, but up to three of the commands ran.

**Cause.** The groups elect their leaders up to 3 s apart. A shard that was elected before the control group served from the old registry, which was not yet suspended.
Besides, an override releases every waiting stream, so a link could send one while its cut was being committed.

**Fix.** A leader records an override, and so starts its links, only after a barrier in the control group and the end of its replay. The control group answers no barrier before it has recorded its own override.
`IsCurrent` was rejected as the condition, since it stays true on a survivor that was only cut off. The ground also reads no byte of an overridden stream that the registry forbids.

**Test.** `TestOverriddenShardSendsNothingThatTheReplayedRegistryForbids`, `TestOverrideIsReplayedOnlyAfterTheControlGroupHasResumedAccess`.

**Cost.** An overridden shard waits for the control group and its replay, during which no credential works anyway. Later leaders do not wait, so that the shard stays independent of the control group.
