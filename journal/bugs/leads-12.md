# `safe-to-stop` ignored full disks and missing segments

Found by a model tester who followed the other testers' leads.

- **Symptom.** It exited 0 beside a full disk, and beside a replica with 104 of 384 MiB.
- **Cause.** Only log indexes were compared.
- **Fix.** A member also lags if it cannot write, if relying on it would stop admission, or while it repairs payloads. A disk that hangs is noticed only once a write waits for it.
- **Tests.** `TestIdleMemberWithAFullDiskIsLagging`, `TestMemberIsLaggingUntilItsPayloadsAreRepaired`.
- **Cost.** Each envelope between gateways reports the free space and stall of its sender, so gateways of 73b1aa6 cannot talk to new ones.
