# A second gateway fault soon after a first needs an override

Status: fixed after an orderly shutdown. Two cases remain, as [a limit](../traffic-after-override.md#a-limit):

- A is cut off or loses power, and B restarts within 50 s. B and C see the same messages as if C had been cut off while A and B committed, and B had returned on an old disk, so continuing could lose data.
  Only an earlier demotion shortens that interval, and it would stop the group whenever a partition moves from A to B.
- B dies as the demoted A returns. C could continue with A's vote only if B could likewise, or only one of them ever may; and the restarted A cannot exclude that it has voted for B before.

Found by a model, in the simulator.

- **Symptom.** With one gateway stopped or cut off for 10 s, a restart of another stopped the cluster although two of three ran.
- **Cause.** A restarted voter of three must hear both others, and only a crashed voter was demoted in under 50 s.
- **Fix.** A voter that has shut down is demoted after 2 s too: it must hear both others before it votes again, so it could not have replaced either. A gateway that shuts down waits for the promotion of one that is back. `TestRollingRestartDemotesNobody` required the old delay, and was replaced.
- **Tests.** `TestCrashSoonAfterAnOrderlyShutdownNeedsNoOverride`, `TestShutdownWaitsForThePromotionOfAVoterThatIsBehind`, `TestRollingRestartKeepsAQuorumAndDemotesOnlyAfterALongStop`.
- **Cost.** A restart of over 2 s changes the membership three times in each group.
