# A station that was off while all gateways were replaced never returned

Found by a model tester of the operator's tools.

- **Symptom.** Installed again from the deployment directory, the station had no session, and `status` advised repairing its network.
- **Cause.** Gateway changes rewrote only the gateways' directories.
- **Fix.** `remove-gateway` and `replace-gateway` also write the stations' directories, and the remedy of `station_unreachable` names `write-config`.
- **Tests.** `TestUpdatedStationKeepsItsKeyAndNamesOnlyRegisteredGateways`.
- **Cost.** Such a station must still be installed again, because nothing else can give it an address.
