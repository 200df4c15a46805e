# A process crash beside a silent gateway needed an override

Found by a model tester.

- **Symptom.** One gateway went silent, and the process of another was killed 5 s later. Nothing was saved until an override, which failed the saved streams.
- **Cause.** A restarted replica could not tell whether its disk was current, and so awaited both others.
- **Fix.** A [witness in the machine's memory](../local-witness.md) confirms the disk, and a majority then suffices. Two processes that restart at once confirm each other within a [lease](../local-witness.md#the-lease) of 10 s.
  Still open: a reboot in that situation, a longer stop of both, and the loss of a voter just as a demoted gateway returns.
- **Test.** `TestTwoRestartedProcessesContinueWithoutTheThird`, `TestProcessesThatRestartInTurnContinueWithoutTheThird`, `TestRestartedProcessWaitsUnlessItsWitnessConfirmsItsDisk`, `TestRandomFaultsWithWitnessesLoseNoAcknowledgedProposal`, `TestRestartedProcessesNeedNoOverride`. The simulator keeps the witness when it damages a disk.
  `TestRebootBesideASilentGatewayNeedsNoOverride`, `TestLongStopOfTwoProcessesBesideASilentGatewayNeedsNoOverride` and `TestLossOfAVoterBeforeAPromotionNeedsNoOverride` (`old-6`) show the open cases, and are expected to fail.
- **Left to try.** A counter on a second device, as on a spacecraft. Without one, [no rule can fix either case](../local-witness.md#what-no-rule-can-fix).
- **Cost.** A file in `/dev/shm`, and a write to it for each acknowledged batch of a group. Two gateways that reboot at once serve 11 s later. The acceptance tests of overrides now erase that file, as a power loss does.
