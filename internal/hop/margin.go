package hop

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file decides how much parity a span gets. Exact repairs waste no airtime, but take several rounds of requests.
// A lane delivers in order, so all that follows a span that is incomplete at LOS is useless. See journal/narrow-uplink.md.

const (
	// The loss is an average over about lossAverageSpans. No number of rows repairs more than maxLossRate.
	lossAverageSpans = 32
	maxLossRate      = 0.5
	// A repair that must succeed has this many standard deviations more than the rows that it is expected to need.
	finalDeviationCount = 3.5
	// Repairs are final in the last finalRoundCount rounds of a pass.
	finalRoundCount = 5
	// Spans get theirs unrequested in the last round, and in lossRoundCount times the loss rate more, because the return link loses as much.
	lossRoundCount = 4
	// Otherwise a span's second repair has one standard deviation for each gapPerDeviation between acknowledgements.
	gapPerDeviation = 800 * time.Millisecond
	// That gap is an average over about ackAverageCount.
	ackAverageCount = 8
	// From minInterleavingRate on, hundreds of spans precede LOS too closely for a repair, and one of them would meet a long fade.
	// Unrequested parity then covers maxSpanBlocks at a time, whose groups share each fade.
	minInterleavingRate = 200_000_000
	// It covers all that is unacknowledged, so it need begin only this long before LOS. At a lower rate it begins endingTime before.
	interleavedEndingTime = 450 * time.Millisecond
	endingTime            = 750 * time.Millisecond
)

// lossEstimator describes how many blocks a group lacks at its first request.
type lossEstimator struct {
	sampleCount    int
	mean, variance float64
}

func (e *lossEstimator) addSample(deficit int) {
	e.sampleCount = min(e.sampleCount+1, lossAverageSpans)
	weight, difference := 1/float64(e.sampleCount), min(float64(deficit), maxLossRate*groupBlocks)-e.mean
	e.mean, e.variance = e.mean+weight*difference, (1-weight)*(e.variance+weight*difference*difference)
}

// countRows returns the rows of which deficit are expected to arrive, plus a margin. A deficit of 0 is unknown.
func (e *lossEstimator) countRows(deficit int, deviationCount float64) int {
	lossRate, expectedRows, frameCount := e.mean/groupBlocks, float64(deficit), 0.0
	if deficit == 0 {
		expectedRows, frameCount = e.mean, groupBlocks
	}
	expectedRows /= 1 - lossRate
	// Fades make the variance higher than that of independent losses.
	frameVariance := max(e.variance/groupBlocks, lossRate*(1-lossRate))
	// The first Cornish-Fisher term corrects for the skew, which dominates for a small deficit.
	skewRows := max(deviationCount*deviationCount-1, 0) / 6 * (1 + lossRate) / (1 - lossRate)
	return int(math.Round(expectedRows + skewRows + deviationCount*math.Sqrt((frameCount+expectedRows)*frameVariance)/(1-lossRate)))
}

// SetRemainingTime takes the time until the planned LOS, or airtime.Never.
func (c *Connection) SetRemainingTime(remaining time.Duration) { c.remainingTime = remaining }

// isReturnSlow reports whether a further round of requests would take seconds.
func (c *Connection) isReturnSlow() bool {
	return computeAckInterval(c.rates.Receive) > slowAckInterval
}

// isWithinLastRounds reports whether fewer than roundCount acknowledgements are expected before LOS.
func (c *Connection) isWithinLastRounds(roundCount float64) bool {
	minTime := endingTime
	if c.rates.Send >= minInterleavingRate {
		minTime = interleavedEndingTime
	}
	return c.remainingTime <= minTime || c.remainingTime.Seconds() <= roundCount*c.ackGap.Seconds()
}

// isEnding is isWithinLastRounds, unless the return link is slow. One fade of that can outlast any number of rounds,
// so the end then begins when the rest of the pass only just suffices for the final parity of all that was sent.
func (c *Connection) isEnding(s *sender, roundCount float64) bool {
	if !c.isReturnSlow() || c.rates.Send >= minInterleavingRate {
		return c.isWithinLastRounds(roundCount)
	}
	unreportedCount := int(s.getEnd() - min(s.reportedEnd, s.getEnd()))
	rowCount := unreportedCount*s.loss.countRows(0, finalDeviationCount)/groupBlocks + s.marginRowCount
	return c.remainingTime <= endingTime+c.rates.Send.ComputeTime(rowCount*fleet.MaxFrameBytes)
}

// countRepairRows answers a request for parity.
func (c *Connection) countRepairRows(s *sender, requested request) int {
	first := s.getBlock(requested.start)
	if first.parityRows == 0 {
		s.loss.addSample(requested.deficit)
	}
	first.deficit, first.requestedAtRows, first.isFinal = uint8(requested.deficit), first.parityRows, false
	deviationCount := 0.0
	if c.isEnding(s, finalRoundCount) {
		deviationCount = finalDeviationCount
	} else if !c.isReturnSlow() {
		return requested.deficit
	} else if first.parityRows > 0 { // The rest is small, so a margin costs little.
		deviationCount = min(c.ackGap.Seconds()/gapPerDeviation.Seconds(), finalDeviationCount)
	}
	first.isFinal = deviationCount == finalDeviationCount
	return max(min(s.loss.countRows(requested.deficit, deviationCount), maxParityRows-int(first.parityRows)), requested.deficit)
}

// protectNextSpan queues final parity for the oldest span that no acknowledgement has described since its last frame.
// It does so only if a request would come too late, or the lane may send no new block.
func (c *Connection) protectNextSpan(now time.Duration, s *sender) {
	spanBlocks := uint64(computeSpanBlocks(c.rates.Send, c.rates.Receive))
	if spanBlocks == 0 || s.loss.sampleCount == 0 || len(s.repairs) > 0 {
		return
	}
	if isBlocked := c.isReturnSlow() && (s.getEnd() >= s.limit || c.IsPeerSilent(now)); !isBlocked && !c.isEnding(s, 1+lossRoundCount*s.loss.mean/groupBlocks) {
		if c.rates.Send < minInterleavingRate {
			s.protectedEnd = 0
		}
		return
	}
	if c.rates.Send >= minInterleavingRate {
		s.protectInterleavedSpan()
		return
	}
	for s.protectedEnd = max(s.protectedEnd, s.base+spanBlocks-1) / spanBlocks * spanBlocks; s.protectedEnd+spanBlocks <= s.getEnd() && len(s.repairs) == 0; s.protectedEnd += spanBlocks {
		next, first := span{s.protectedEnd, int(spanBlocks)}, s.getBlock(s.protectedEnd)
		if first.isFinal || s.isAnswered(next, c.acknowledgedFrameEnd) {
			continue
		}
		rowCount := min(int(first.requestedAtRows)+s.loss.countRows(int(first.deficit), finalDeviationCount), maxParityRows) - int(first.parityRows)
		first.isFinal = rowCount > 0 && s.queueParity(next, rowCount)
	}
}

// protectInterleavedSpan takes the losses as independent. It relies on the receiver, which at such a rate frees only whole spans of that size.
func (s *sender) protectInterleavedSpan() {
	next := span{max(s.protectedEnd, s.base+maxSpanBlocks-1) / maxSpanBlocks * maxSpanBlocks, maxSpanBlocks}
	if independent := (lossEstimator{mean: s.loss.mean}); next.getEnd() <= s.getEnd() {
		s.queueParity(next, independent.countRows(0, finalDeviationCount))
		s.protectedEnd = next.getEnd()
	}
}
