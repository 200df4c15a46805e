# history-16: refusals and datagram expiries on board gave no event

Also stress-15. Found by model testers of histories and of stress.

**Symptom.** A payload got 150 ICMP errors, and no engineer could learn of the loss.

**Cause.** `addEvent` did nothing on board, and no report carried a count.

**Fix.** The spacecraft's state machine keeps such events, with repeats counted, and the link sends one unchanging batch until the ground confirms its commit (`custody/onboardevents.go`, `link/events.go`).
An event has the ID of the process that made it, so neither a repeat nor an old disk adds it twice. Beyond 128 waiting events of a customer they lose their port, and beyond 256 their device.
The ground accepts only refusals and datagram events for the spacecraft's own payloads.

**Tests.** `TestOnboardEventsReachTheGroundOnceAndStayBounded`, `TestEventBatchIsRepeatedUntilItIsConfirmed`.

**Cost.** Two link chunks, which older peers skip; new command and snapshot fields; at most a twentieth of the downlink. These events count toward the customer's quota.
