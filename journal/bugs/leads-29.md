# leads-29: a contact far below the adapter's uplink rate throttled the downlink

Found by a model tester who followed earlier leads. The downlink carried 2.5 of 17.5 MB; it now carries 16.6.

**Cause.** The spacecraft's adapter knew only the configured rate, so it took the pauses of a slow uplink for LOS.

**Fix.** The station's adapter announces a reduced rate in a header that older adapters read as padding.

**Test.** `TestSpacecraftKeepsLockOnAContactBelowTheConfiguredRate`.

**Cost.** Four bytes every 0.5 s on such a contact. Both adapters need the upgrade.
