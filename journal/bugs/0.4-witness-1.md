# A peer confirmed a stale witness

Found by a model tester, in the fix of [disks-1](0.4-disks-1.md). Release 0.4 has no witness.

- **Symptom.** A gateway moved to another data directory while a peer was demoted. After the promotion it returned to the former directory, and voted with that lagging peer while the third gateway was silent. Saved streams were lost.
  On simulated nodes the same happened if the peer had rebooted, or had returned to a former machine itself.
- **Cause.** A peer that had missed the move kept the former ID, and one that knew no ID repeated the asker's.
- **Fix.** The witness counts only [where the peer must know of every move](../local-witness.md#a-stale-witness).
- **Test.** `TestWitnessNeedsAPeerThatKnowsOfEachMove`. `TestRebootedPeerLearnsAnInheritedWitness` shows that it still counts after a peer's reboot.
- **Cost.** Two fields in recovery's answer, which 0.4 skips. A restarted process waits as in 0.4 in a group of five voters, and after a change of members that it has missed.

## Two former machines

- **Symptom.** Suspected by a model, and reproduced on simulated nodes. Two gateways moved at once, and later both returned to their former disks and witnesses while the third was silent. They confirmed each other, and lost commits that the third had.
- **Fix.** At first, only a peer that had finished its own recovery confirmed a witness. That made two restarted processes wait beside a silent gateway, so a witness now has a [lease](../local-witness.md#the-lease).
- **Test.** `TestTwoFormerMachinesDoNotConfirmEachOther`, `TestRandomMovesLoseNoAcknowledgedProposal`.

## A peer that answered from another machine

- **Symptom.** Found by a model in the proof of the lease, and reproduced on simulated nodes. A peer answered a moved gateway from another machine, unheard by the third. Back on its former machine, it confirmed that gateway's stale witness, and commits were lost.
- **Fix.** The answer of a recovering peer does not count while the third voter knows another witness of it.
- **Test.** `TestPeerThatAnswersFromAnotherMachineConfirmsNoStaleWitness`.
- **Cost.** If two gateways reboot at once, and one of them cannot reach the third, the other waits too.
