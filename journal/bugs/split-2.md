# After an override, a command that ran had 0 bytes delivered and 0 in doubt

Found by a model tester of partitions and overrides.

- **Symptom.** An upload that was open at the survivor's last entry, and delivered afterwards, was `failed` with nothing in doubt.
- **Cause.** The bytes in doubt were limited to those that the survivor had saved.
- **Fix.** The override marks each direction that lost commands may have continued. Without a FIN, its `in_doubt_bytes` is 2^48, as after a restore, unless the spacecraft reports where it stopped. Its cancellation is `unconfirmed` until then.
- **Test.** `TestOverrideLeavesTheLengthOfAnUnfinishedUploadInDoubt`.
- **Cost.** Two stream fields. A failure in the direction from the payload overstates the doubt for the rest of such a stream's life.
