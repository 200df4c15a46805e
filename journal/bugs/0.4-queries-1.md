# queries-1: a payload's refused datagrams have no event

- **Found by:** a model tester, in the fix of [saturation-6](0.4-saturation-6.md). Release 0.4 does not have it.
- **Symptom:** Of 40,000 datagrams that a payload sent in bursts, 12,668 neither arrived nor had an ICMP error or an event.
- **Cause:** The bulk refusal, which had run only on gateways, reported its peer as the device. On board the peer is the payload, so the report named no known payload, and was dropped.
- **Fix:** It orders the addresses as every other report of the edge does.
- **Test:** `TestEveryRefusedDatagramOfAPayloadFloodIsReportedForThatPayload`.
