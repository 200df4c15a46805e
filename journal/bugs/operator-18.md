# Stations kept accepting a removed gateway

Found by a model tester of the operator's tools.

- **Symptom.** A station, even restarted, kept a session with a removed gateway that still ran.
- **Cause.** Stations always dialled and followed their configured peers, and never learned of retired names.
- **Fix.** A station's view has the retired names. It closes, stops dialling and stops following those peers.
- **Tests.** `TestStationDropsAConfiguredGatewayThatWasRemoved`.
- **Cost.** Stations learn the names of removed nodes. A stored view lacks those of removals before the upgrade, for which the changelog has a step.
