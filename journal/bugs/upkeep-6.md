# upkeep-6: the upgrade from 90501a9 inserts events into the past

**Found by** a model tester of the operator's tools. Payloads had connected to a device's closed port under 90501a9. After the upgrade, a reader with a cursor missed three `failed` events, and got three others twice.

**Cause.** Since 73b1aa6, a refused SYN fails a payload's stream. The replay applied that rule to commands of 90501a9 too, whose events then took sequence numbers that readers had passed.

**Fix.** The rule applies from command revision 1, which is that of 73b1aa6.

**Test.** `TestRefusalOfAPayloadStreamKeepsTheEffectOfItsRevision`.

**Cost.** 73b1aa6 itself replayed such a command with the new rule. Its checkpoint keeps that result, and follows any write within 30 s. Only a gateway that went from 90501a9 to 73b1aa6 and was upgraded again before its first checkpoint returns to the result of 90501a9.
