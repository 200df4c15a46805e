# upgrade-1: a spacecraft's restart stops the gateways of 0.4 during an upgrade

- **Found by:** a model tester of rolling upgrades. It came with the fix of [passes-10](0.4-passes-10.md).
- **Symptom:** A spacecraft of 0.5 restarted under a leader of 0.5. Each gateway of 0.4 exited at a field of `SaveBoot` that it does not know.
- **Cause:** The leader kept the resumed data key, and logged `DataSecret` without asking whether all gateways can read it.
- **Fix:** Until they can, the leader chooses a new key, as 0.4 does.
- **Test:** `TestResumedKeyIsReplacedWhileAGatewayHasAnEarlierRelease`.
- **Cost:** passes-10 is fixed only once the last gateway is upgraded.
