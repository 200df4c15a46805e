# links-2: a gateway of 0.4 exits during a rolling upgrade with a broken path

Status: open.

- **Found by:** a model tester.
- **Symptom:** The second gateway was upgraded while it could not reach the third. The third exited at an unknown field of the control log.
- **Cause:** `Path.IsEarlierRelease` is false for a gateway that has not connected since this process started, so an unknown release counts as the new one. The shards, the sole commits and the registry commands all use it.
- **Considered, not built:** Counting it as earlier would disable the new records after any restart beside a dead gateway, also long after the upgrade. The registry should record once that all gateways have had the new release, and the three checks should read that.
- **Test:** `TestLeaderLogsNoNewFieldsWhileTheReleaseOfAGatewayIsUnknown` is expected to fail.
