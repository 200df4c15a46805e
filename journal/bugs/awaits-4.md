# awaits-4: gateways of incompatible, unreleased builds replicated with each other

- **Found by:** a model tester of the API.
- **Symptom:** Beside gateways of b2624549, `proxy` to a server that speaks first hung if a new gateway answered its open, and an old one got its upload. `status` reported no problem.
- **Cause:** The old gateway does not confirm a stream at its upload. It also lacks command revision 5 and recovery revision 3, but had the same replication version.
- **Fix:** The replication envelope has version 3, so these builds are refused like 73b1aa6 ([upkeep-5](upkeep-5.md)). They are thus never sent an entry of those revisions, or an override with `LastChangeDigest`.
- **Test:** `TestGatewayThatLacksCommandRevision5IsRefused` fails without the fix. With separate processes, both builds report `gateway_version_refused`.
  A saved stream was delivered after an upgrade of all gateways at once, and after one of each in turn.
- **Cost:** The upgrade from those builds cannot be rolling.

A refused gateway still forwards API calls, so `proxy` can still hang while the unsupported mixture runs (1 of 3 timings).
