# rescue-1: receive-only passes carried nothing after rescue mode

- **Found by:** a model tester.
- **Symptom:** Rescue mode had a two-way pass, and ended in a gap. The next receive-only pass carried none of a reply's 20,000 bytes.
- **Cause:** The handshake with the rescue process replaced the gateways' only downlink key, while the next process resumed the earlier one. The link also still hid the customers' streams.
- **Fix:** The leader commits the interrupted boot with the rescue process, and keeps fetching under its key. The rescue process gets no key, since its receipts fit the session.
  Outside a two-way pass, a segment under that key makes the interrupted boot the peer again, as after a restart that the ground has not heard of.
- **Test:** `TestBroadcastWorksAfterRescueModeHasEndedInAGap`.
- **Cost:** A new logged field, once no gateway runs 0.4. If a recorder still has segments from before rescue mode, they [can hide `rescue_mode`](0.4-guards4-4.md).
