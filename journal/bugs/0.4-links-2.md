# links-2: a gateway of 0.4 exited during a rolling upgrade with a broken path

- **Found by:** a model tester.
- **Symptom:** The second gateway was upgraded while it could not reach the third. The third exited at an unknown field of the control log.
- **Cause:** A gateway that had not connected since this process started counted as upgraded, and a relayed one took the release of its relay. Three checks repeated that logic.
- **Fix:** One check, `Service.HasEarlierRelease`, counts an unknown release as earlier until the cluster is known to be upgraded: this process has seen all gateways on the new release, the control log already has a record that 0.4 cannot read, or 0.5 has written the first bootstrap file.
- **Test:** `TestUnknownReleaseCountsAsEarlierUntilTheClusterIsUpgraded` and `TestRelayedGatewayDoesNotTakeTheReleaseOfItsRelay`.
- **Cost:** A gateway that is lost during the upgrade keeps the new records off until it is removed.
