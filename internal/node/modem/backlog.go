package modem

import "time"

// delayTolerance is the jitter of a round trip that is not taken for a queue in the modem.
const delayTolerance = 300 * time.Millisecond

// probe is an uplink frame with a rate header.
type probe struct {
	// expectedEnd is when the modem transmits the frame's end, at the configured rate and without a backlog of its own.
	expectedEnd time.Duration
	// airtime is that of the contact's frames up to this one.
	airtime time.Duration
}

// backlogEstimator measures the queue inside a station's modem, which neither protocol reports, from the spacecraft's
// echoes of rate headers. Its zero value starts a contact.
type backlogEstimator struct {
	// probes is indexed by the rate header's number. An entry is zero once it has been echoed.
	probes [256]probe
	// airtime is that of all frames written so far, at the configured rate.
	airtime time.Duration
	// minDelay is the round trip without a queue, or 0 before the first echo.
	minDelay time.Duration
	// queueDelay is how much longer the latest round trip took, beyond delayTolerance.
	queueDelay time.Duration
}

// addEcho returns the earliest time at which the modem can have transmitted all frames, or 0 if number is unknown.
// echoedAt excludes the time for which the spacecraft held the echo.
func (e *backlogEstimator) addEcho(number uint8, echoedAt time.Duration) (idleAt time.Duration) {
	echoed := e.probes[number]
	if e.probes[number] = (probe{}); echoed == (probe{}) {
		return 0
	}
	delay := max(echoedAt-echoed.expectedEnd, 1)
	if e.minDelay == 0 || delay < e.minDelay {
		e.minDelay = delay
	}
	e.queueDelay = max(delay-e.minDelay-delayTolerance, 0)
	return echoed.expectedEnd + e.queueDelay + e.airtime - echoed.airtime
}
