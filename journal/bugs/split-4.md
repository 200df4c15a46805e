# Stations refused the gateways of a restore from before their replacement

Found by a model tester of partitions and overrides. It was a regression from operator-18.

- **Symptom.** `restore_replaying` never ended, also after the printed remedy, `write-config` for the station.
- **Cause.** A station applied the retired names of its stored view to a cluster of a later generation.
- **Fix.** After a restore, a station's directory has the generation in a file of its own, since a station of 73b1aa6 refuses an unknown setting. A view of an earlier generation retires no configured gateway. Believing a gateway's own claim of a later generation was rejected, because a removed one could make it.
- **Test.** `TestStationDropsAConfiguredGatewayThatWasRemoved`.
- **Cost.** If the restore brings back only retired names, each station needs its directory installed again, which 73b1aa6 did not.
