# links-5: a planned fall of the downlink rate lost datagrams

- **Found by:** a model, as the remainder of passes-9.
- **Symptom:** 598 of 600 datagrams arrived across a fall from 500 to 25 kbit/s, in virtual time.
- **Cause:** The spacecraft has no plan, so it took datagrams from custody until the rate changed.
- **Fix:** The station announces the change as it announces LOS, and the spacecraft takes no datagram until the lock shows it.
- **Test:** `TestPlannedChangeOfTheDownlinkLosesNoDatagram`.
- **Cost:** A flag in the station's state, which a spacecraft of 0.4 ignores. Downlink datagrams pause for a second before such a change.
