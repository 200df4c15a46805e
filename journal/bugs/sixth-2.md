# sixth-2: a real slip from an uplink-only pass got no `delayed` event

- **Found by:** a model tester of the fix of [fourth-2](fourth-2.md), which caused it.
- **Symptom:** The station lost lock 1 s into a 4 s upload. The event came only at the next AOS, and never if the spacecraft restarted in the gap.
- **Cause:** The stream's position was compared with the volume of the whole lock, including the time before its release.
- **Fix:** A stream can only begin after its release, and after the end of a stream ahead of it that was released earlier.
- **Test:** `TestSlipFromAnUplinkOnlyPassDependsOnTheLockAfterTheRelease`. With separate processes, the event comes despite the restart.
- **Cost:** Not measured. Each update of the estimates sums the unconfirmed uplink-only locks for each stream, in the background.
