# voided-6: a command runs twice after an override that loses an unlock

Status: fixed. **Found by** a model developer who examined a lead about `TrustedLockBoot`. That field is not the cause: b2624549 has the bug too.

**Symptom.** A spacecraft had no counter. A command waited under a connect lock, and its disk was copied. While the later survivor was stopped, the ground unlocked the command, and it ran.
The spacecraft returned on the copy. After `override-recovery` the command ran again, and ended `delivered`. A copy from a shutdown did the same, and its final lock has no time limit.

**Cause.** `isProvenUnconnected` compares a lock's epoch with those of the ground, which the override had rolled back.

**Fix.** An override raises both epochs above every lost one. Only a boot that the ground has since allowed to connect the stream learns the new epoch, so only its later locks count. The change accepts no earlier lock, and unlocks nothing.

**Test.** `TestP1OverrideThatLosesAnUnlockDoesNotConnectAgain` fails without the fix. With separate processes, both sequences ran the command twice before, and once afterwards (one run each).

**Cost.** Without a counter, a waiting command fails if the spacecraft restarts, even with SIGTERM, between the surviving log's last two-way pass and the first one after the override. The ground cannot tell that from the sequence above. The expected failure `voided-7` shows it.
