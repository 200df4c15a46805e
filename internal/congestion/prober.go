package congestion

import (
	"math"
	"time"
)

type phase uint8

const (
	phaseStartup        phase = iota // Doubles the rate each round.
	phaseDrain                       // Removes the queue that a higher rate built.
	phaseCruise                      // Sends at the delivery rate.
	phaseProbeUp                     // Raises the rate while the delivery rate follows.
	phaseProbeRoundTrip              // Halves the bytes in flight, to measure the empty path.
)

const (
	startupGain = 2.77
	probeUpGain = 1.25
	drainGain   = 0.75
	// probeQueueDelay is the most that the first round of a probe adds to a queue.
	probeQueueDelay = 40 * time.Millisecond

	maxDrainRounds = 2
	cruiseRounds   = 6
	// After restartRounds app-limited rounds the model is out of date, and startup begins again from its rate.
	restartRounds = 10
	// It does not within capacityLifetime of finding the path full, because it would only overflow the queue again.
	capacityLifetime = 20 * time.Second
	// minRoundTripLifetime is how long the minimum round trip holds without a sample near it.
	minRoundTripLifetime = 5 * time.Second
	// probeRoundTripRounds covers the rest of the current round, one to drain and one to measure.
	probeRoundTripRounds = 3
)

// prober is the state machine that varies the rate to keep the model current.
type prober struct {
	phase phase
	// roundCount counts the rounds of the phase, and plateauCount those since the rate last grew, to plateauRate.
	roundCount, plateauCount int
	plateauRate              float64
	appLimitedCount          int
	// isCompeting says that a queue stood before the probe, so a raised round trip does not end it.
	isCompeting bool
	// hasJitter says that the round before the probe had both minimal and raised round trips, and that no shallow buffer explains this. One raised sample then shows no queue.
	hasJitter bool
}

func (p *prober) enterPhase(next phase) { *p = prober{phase: next, appLimitedCount: p.appLimitedCount} }

func (p *prober) getPacingGain(path *model) float64 {
	if p.phase == phaseProbeUp && p.roundCount < 2 && !p.isCompeting {
		return getFirstProbeGain(path)
	}
	return [...]float64{phaseStartup: startupGain, phaseDrain: drainGain, phaseCruise: 1, phaseProbeUp: probeUpGain, phaseProbeRoundTrip: 1}[p.phase]
}

// getFirstProbeGain applies until the delivery rate follows, so that probing a long, full path overflows no buffer.
func getFirstProbeGain(path *model) float64 {
	return min(probeUpGain, 1+probeQueueDelay.Seconds()/path.minRoundTrip.Seconds())
}

func (p *prober) isRaisingRate() bool { return p.phase == phaseStartup || p.phase == phaseProbeUp }

func (p *prober) stopRaisingRate() {
	if p.appLimitedCount = 0; p.isRaisingRate() {
		p.enterPhase(phaseDrain)
	}
}

// countPlateauRounds returns the number of saturated rounds in which the rate has not grown by the factor growth.
func (p *prober) countPlateauRounds(finished round, growth float64) int {
	if finished.maxRate >= p.plateauRate*growth {
		p.plateauRate, p.plateauCount = finished.maxRate, 0
	} else if finished.isSaturated {
		p.plateauCount++
	}
	return p.plateauCount
}

func (p *prober) finishRound(path *model, finished round) {
	if finished.isSaturated || p.phase != phaseProbeUp {
		p.roundCount++
	}
	if p.appLimitedCount++; finished.isSaturated {
		p.appLimitedCount = 0
	}
	switch {
	case p.phase == phaseProbeRoundTrip:
		if p.roundCount >= probeRoundTripRounds && finished.minRoundTrip > 0 {
			path.minRoundTrip, path.minConfirmedAt = finished.minRoundTrip, path.round.startedAt
			p.enterPhase(phaseCruise)
		}
	case p.appLimitedCount >= restartRounds && path.round.startedAt >= path.capacityExpiresAt:
		p.enterPhase(phaseStartup)
	case p.phase == phaseStartup && p.countPlateauRounds(finished, 1.25) >= 3,
		p.phase == phaseProbeUp && (path.hasQueue() || p.countPlateauRounds(finished, math.Cbrt(getFirstProbeGain(path))) >= 1):
		p.enterPhase(phaseDrain)
	case p.phase == phaseDrain && (p.roundCount >= maxDrainRounds || p.roundCount > 1 && !path.hasQueue()):
		p.enterPhase(phaseCruise)
	case p.phase == phaseCruise && p.roundCount >= cruiseRounds:
		p.enterPhase(phaseProbeUp)
		p.isCompeting = path.hasQueue()
		p.hasJitter = finished.hasRaisedSample && path.minConfirmedAt > finished.startedAt && finished.startedAt >= path.shallowUntil
	}
}

func (p *prober) seesQueue(now time.Duration, path *model) bool {
	return !path.isRoundTripMinimal() && (!p.hasJitter || now-path.minConfirmedAt > path.minRoundTrip/4)
}

func (p *prober) updatePhase(now time.Duration, path *model, inFlightBytes int) {
	isMinStale := p.phase != phaseProbeRoundTrip && now-path.minConfirmedAt > minRoundTripLifetime && path.previous.minRoundTrip > 0
	switch {
	case isMinStale && p.appLimitedCount >= restartRounds:
		// The sender has no queue of its own to drain.
		path.minRoundTrip, path.minConfirmedAt = path.previous.minRoundTrip, now
	case isMinStale:
		p.enterPhase(phaseProbeRoundTrip)
	case p.phase == phaseProbeUp && !p.isCompeting && p.seesQueue(now, path) && float64(inFlightBytes) >= p.getPacingGain(path)*path.getPipeBytes():
		// The extra bytes only queue. The end of the round would be too late for a buffer that is shorter than the path.
		p.enterPhase(phaseDrain)
	case p.phase == phaseDrain && float64(inFlightBytes) <= path.getPipeBytes():
		p.enterPhase(phaseCruise)
	}
}
