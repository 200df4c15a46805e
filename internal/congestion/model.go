package congestion

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minRoundDuration keeps the scheduling noise of a host from filling whole rounds of a short path.
	minRoundDuration = 10 * time.Millisecond
	rateFilterRounds = 10
	// A queue stands if a whole round is slower than the empty path by an eighth, within these bounds.
	// Busy hosts add up to 10 ms for many rounds, and every random loss would then count as congestion.
	minQueueDelay, maxQueueDelay = 12 * time.Millisecond, 25 * time.Millisecond
	// Overloaded ones add up to maxHostDelay. That is a queue only for shallowBufferLifetime after it came with overflowLoss.
	maxHostDelay          = 35 * time.Millisecond
	shallowBufferLifetime = 20 * time.Second
	overflowLoss          = 0.015
	peakLifetime          = 20 * time.Second
	// heavyLoss is congestion even without a queue, as behind a policer or a shallow buffer.
	heavyLoss = 0.15
	// lossHistoryBytes is the volume over which random loss is averaged.
	lossHistoryBytes = 8 << 20
)

// round holds the measurements of about one round trip.
type round struct {
	startedAt                 time.Duration
	startDeliveredBytes       int64
	deliveredBytes, lostBytes int
	maxRate                   float64
	minRoundTrip              time.Duration
	// isSaturated says that a sample was not app-limited.
	isSaturated, isCongested bool
	// hasRaisedSample says that isRoundTripMinimal was false for a sample.
	hasRaisedSample bool
}

// model is what the sender knows of its path.
type model struct {
	round, previous round
	// rates holds the maximum of each recent round that was saturated, or that raised the estimate.
	rates     [rateFilterRounds]float64
	rateIndex int
	maxRate   float64
	// Until capacityExpiresAt, maxRate is known to fill the path.
	capacityExpiresAt time.Duration

	minRoundTrip, latestRoundTrip time.Duration
	shallowUntil                  time.Duration
	// peakRoundTrip is the highest sample since peakAt, which is at most peakLifetime ago.
	peakRoundTrip, peakAt time.Duration
	// emptyRoundCount counts the consecutive rounds without a queue or congestion.
	emptyRoundCount int
	// minConfirmedAt is the time of the last sample near minRoundTrip.
	minConfirmedAt time.Duration
	// These totals decay, and cover only the packets decided while the round trip was not raised.
	randomLostBytes, randomSentBytes float64
}

func (m *model) getRate() float64 { return max(m.maxRate, m.round.maxRate) }

func (m *model) getLatestRate() float64 { return max(m.previous.maxRate, m.round.maxRate) }

func (m *model) resetRate(rate float64) {
	m.rates, m.maxRate = [rateFilterRounds]float64{}, rate
	m.rates[m.rateIndex] = m.maxRate
}

// getPipeBytes returns the bandwidth-delay product.
func (m *model) getPipeBytes() float64 { return m.getRate() * m.minRoundTrip.Seconds() }

func (m *model) getRandomLoss() float64 {
	return min(m.randomLostBytes/max(m.randomSentBytes, 1), heavyLoss)
}

func (m *model) getShallowThreshold() time.Duration {
	return min(max(m.minRoundTrip/8, minQueueDelay), maxQueueDelay)
}

func (m *model) getQueueThreshold() time.Duration {
	if m.round.startedAt < m.shallowUntil {
		return m.getShallowThreshold()
	}
	return maxHostDelay
}

// detectShallowBuffer follows a loss. inFlightBytes is that of the lost packet.
func (m *model) detectShallowBuffer(now time.Duration, inFlightBytes, packetBytes int) {
	delay := m.latestRoundTrip - m.minRoundTrip
	if delay > m.getShallowThreshold() && delay <= maxHostDelay && m.round.isLossAbove(m.getRandomLoss()+overflowLoss, inFlightBytes, packetBytes) {
		m.shallowUntil = now + shallowBufferLifetime
	}
}

func (m *model) hasQueue() bool {
	return m.previous.minRoundTrip > m.minRoundTrip+m.getQueueThreshold()
}

func (m *model) addRoundTrip(now, roundTrip time.Duration) {
	m.latestRoundTrip = roundTrip
	if roundTrip >= m.peakRoundTrip || now-m.peakAt > peakLifetime {
		m.peakRoundTrip, m.peakAt = roundTrip, now
	}
	m.round.minRoundTrip = min(cmp.Or(m.round.minRoundTrip, roundTrip), roundTrip)
	m.minRoundTrip = min(cmp.Or(m.minRoundTrip, roundTrip), roundTrip)
	if roundTrip > m.minRoundTrip+maxHostDelay {
		m.shallowUntil = 0
	}
	if m.isRoundTripMinimal() {
		m.minConfirmedAt = now
	} else {
		m.round.hasRaisedSample = true
	}
}

func (m *model) isRoundTripMinimal() bool {
	return m.latestRoundTrip <= m.minRoundTrip+m.getQueueThreshold()*2/3
}

func (m *model) isRoundTripRaised() bool {
	return m.latestRoundTrip > m.minRoundTrip+m.getQueueThreshold()
}

func (m *model) addOutcome(deliveredBytes, lostBytes int) {
	m.round.deliveredBytes += deliveredBytes
	m.round.lostBytes += lostBytes
	if m.isRoundTripRaised() || m.hasQueue() {
		return
	}
	m.randomLostBytes += float64(lostBytes)
	if m.randomSentBytes += float64(deliveredBytes + lostBytes); m.randomSentBytes > lossHistoryBytes {
		m.randomLostBytes, m.randomSentBytes = m.randomLostBytes/2, m.randomSentBytes/2
	}
}

func (m *model) addRateSample(sample rateSample) {
	m.round.maxRate = max(m.round.maxRate, sample.rate)
	m.round.isSaturated = m.round.isSaturated || !sample.isAppLimited
}

// isLossAbove reports whether chance cannot explain the round's losses at a loss rate of fraction. The round has at least flightBytes.
func (r *round) isLossAbove(fraction float64, flightBytes, packetBytes int) bool {
	expectedCount := fraction * float64(max(flightBytes, r.lostBytes+r.deliveredBytes)) / float64(packetBytes)
	return float64(r.lostBytes)/float64(packetBytes) > expectedCount+3*math.Sqrt(expectedCount)
}

// isLossCongestion judges the current round's losses. inFlightBytes is that of the last lost packet.
func (m *model) isLossCongestion(inFlightBytes, packetBytes int, isStartup bool) bool {
	// One slow sample may be jitter, which must not end startup.
	if m.hasQueue() || m.isRoundTripRaised() && !isStartup {
		expectedLoss := m.getRandomLoss()
		if m.latestRoundTrip-m.minRoundTrip < (m.peakRoundTrip-m.minRoundTrip)*3/4 { // The buffer is not full.
			expectedLoss += overflowLoss
		}
		// Rare random loss is often measured as almost none, so one packet proves nothing. Behind a shallow buffer, that measurement includes overflow.
		mayBeChance := m.round.lostBytes <= packetBytes && m.randomLostBytes > 0 && m.round.startedAt >= m.shallowUntil
		return !mayBeChance && m.round.isLossAbove(expectedLoss, inFlightBytes, packetBytes)
	}
	// One heavy round on an empty path is a burst of random loss.
	return m.round.isLossAbove(heavyLoss, inFlightBytes, packetBytes) && (m.isRoundTripRaised() || m.previous.isLossAbove(heavyLoss, 0, packetBytes))
}

func (m *model) isRoundComplete(now time.Duration, sample rateSample) bool {
	return sample.priorDeliveredBytes >= m.round.startDeliveredBytes && now-m.round.startedAt >= minRoundDuration
}

func (m *model) finishRound(now time.Duration, deliveredBytes int64) round {
	finished := m.round
	m.previous, m.round = finished, round{startedAt: now, startDeliveredBytes: deliveredBytes}
	if finished.isSaturated || finished.maxRate > m.maxRate {
		m.rateIndex = (m.rateIndex + 1) % len(m.rates)
		m.rates[m.rateIndex] = finished.maxRate
		m.maxRate = slices.Max(m.rates[:])
	}
	if m.emptyRoundCount++; m.hasQueue() || finished.isCongested {
		m.emptyRoundCount = 0
	}
	if finished.isSaturated && m.hasQueue() || finished.isCongested {
		m.capacityExpiresAt = now + capacityLifetime
	}
	return finished
}
