# passes3-4: one engineer gets the events of the others' lost datagrams

- **Found by:** a model tester. 0.4 has it too.
- **Symptom:** A payload sent datagrams to three engineers while the leader was stopped. Each lost some. One `outcome_unknown` event counted them all, and named only the first engineer and device.
- **Cause:** Uncommitted events are merged by engineer. A spacecraft knows none, and the ground derives it from the device's address, which the merge had discarded.
- **Fix:** An event without an engineer is a repeat only for the same device. Beyond 16,384 uncommitted events it names no device, instead of a wrong one.
- **Test:** `TestOnboardEventsOfDifferentDevicesAreNoRepeats`.
