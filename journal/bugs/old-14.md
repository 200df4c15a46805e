# old-14: cluster time waited, or stepped, after all gateways restarted

Status: open. It is fixed while a majority of the control gateways' machines stay up. After they reboot, two gateways whose wall clocks disagree still wait for the third. No rule can do better: an outage of length d with clock A wrong gives the same readings and disks as one of another length with clock B wrong, and the wrong choice expires traffic early or runs it late.

Reasoned by the developers, and reproduced by a model tester.

**Cause.** Only wall clocks gave the time at a start.

**Fix.** Each gateway saves cluster time less the kernel's boot clock, with the boot's ID. The time on which a majority of those agree is resumed, unless a majority of wall clocks agrees on another and none confirms it. Failed attempt: the first save came after 0.5 s, and a quick restart missed it.

**Test.** `TestRestartOfAllGatewaysResumesClusterTime`, `TestTimeFileResumesOnlyInTheSameBoot`.

**Cost.** A new file, `time`. When clocks disagree and a gateway is down, the start takes 5 s longer. A correction must cover every running control gateway's clock.
