# ledger-2: a device's acknowledged reply was cut without an event

**Found by** a model tester of recorded histories. A payload's request was `delivered`, the device replied in a gap, and then the device was revoked, the payload was removed, or the payload reset its connection. No event followed until the reply's deadline.

**Cause.** The outcome of a payload's stream describes only the downlink. The reply had events for its expiry and for damage, but none for a cut by the gateways or a stop that the spacecraft reports.

**Fix.** Both give `reply_discarded` with the reason and the reply's offsets, if saved bytes are undelivered. A spacecraft that lost the stream gives `reply_expired` with `spacecraft_state_lost`, as it does for an uplink stream's reply.

**Test.** `TestLossOfADevicesReplyIsReportedOnce` (custody).

**Cost.** The bytes stay readable and charged until their deadline, as those of a failed stream do, and then also give `reply_expired`.
