# links-5: a planned fall of the downlink rate loses datagrams

Status: open.

- **Found by:** a model, as the remainder of passes-9.
- **Symptom:** 598 of 600 datagrams arrived across a fall from 500 to 25 kbit/s, in virtual time.
- **Cause:** The spacecraft has no plan, so it takes datagrams from custody until the rate changes.
- **Considered, not built:** The station could announce the change as it announces LOS.
- **Test:** `TestPlannedChangeOfTheDownlinkLosesNoDatagram` is expected to fail.
