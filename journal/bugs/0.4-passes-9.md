# passes-9: a planned end of the uplink drops datagrams

- **Found by:** a model tester, on release 0.4.
- **Symptom:** 21 of 600 waiting datagrams were lost where a contact changed from two-way to receive-only.
- **Cause:** Datagrams stopped leaving custody only before the end of the contact.
- **Fix:** They also stop before a planned fall of the uplink rate or loss of the downlink, until the route shows it.
- **Test:** `TestPlannedChangeOfTheUplinkLosesNoDatagram`.
- **Cost:** Datagrams pause for about two backhaul round trips at such a change. The spacecraft has no plan, so it can still lose downlink datagrams there.
