# A request that ran in time ended `expired`

- **Found by:** a model tester of recorded histories.
- **Symptom:** A request without a FIN was delivered in a gap, 8.7 s before its deadline. The stream ended `expired`, and the client got a RST.
- **Cause:** The ground cut the stream for good when the deadline passed without a report.
- **Fix:** The expiry of released bytes is a conditional cut, which names their end. The peer ignores it if it has delivered them, and its report revokes it.
- **Test:** `TestExpiryOfDeliveredRequestIsRevoked`.
- **Cost:** Reports on the link have one more field, which an older spacecraft skips; it keeps the bug until its upgrade.
