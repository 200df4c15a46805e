// Package congestion is a model-based congestion controller without I/O, for any reliable sender.
//
// Like BBR, it paces at the highest recent delivery rate, and probes for more. Random loss does not slow it.
// Loss is congestion if a queue stands on the path, or if it is heavy. The window then follows Cubic,
// so that a competing flow keeps its share. See journal/congestion-control.md.
//
// A sender uses it so:
//
//   - It sends while its bytes in flight are below GetWindowBytes and GetSendTime is not in the future.
//     It calls RecordSend for each transmission, retransmissions too, and keeps the Packet.
//   - If it could send but has no data, or no credit from the receiver, it calls MarkAppLimited.
//   - For each acknowledgement, it calls RecordDelivery and RecordLoss for the packets that this decides, then UpdateModel.
//
// Times are monotonic, from any origin that makes them non-negative. A Controller is not safe for concurrent use.
package congestion

import (
	"cmp"
	"math"
	"time"
)

const (
	initialWindowPackets = 10
	minWindowPackets     = 4
	windowGain           = 2
	// ackAllowance is how long acknowledgements may be delayed or aggregated without stopping the sender.
	ackAllowance = 20 * time.Millisecond
	// The pacing rate makes up for random loss. Without this limit, overflow of a shallow buffer would raise it further.
	maxCompensatedLoss = 0.02
	// A competing flow that has backed off builds a queue again within competitorRounds.
	competitorRounds = 20
	// defaultRoundTrip applies until the first sample.
	defaultRoundTrip = 100 * time.Millisecond
)

// Config describes a sender.
type Config struct {
	// PacketBytes is the size of a full packet.
	PacketBytes int
	// InitialRate, in bytes a second, is used until the path has shown its capacity.
	// If it is 0, the sender starts from 10 packets a round trip, as TCP does.
	InitialRate float64
}

// Controller decides how fast one connection sends.
type Controller struct {
	config      Config
	sampler     sampler
	model       model
	prober      prober
	ceiling     cubicWindow
	pacer       pacer
	aggregation ackAggregation
	windowBytes int
	// recoveryStart is the time of the last reaction to congestion. Packets sent before it cause no other.
	recoveryStart time.Duration
	// lastLoss is the latest packet of the current acknowledgement that may indicate congestion.
	lastLoss Packet
}

// New returns the controller of a new connection.
func New(config Config) *Controller {
	controller := &Controller{config: config, recoveryStart: -1, pacer: pacer{maxBurstBytes: math.Inf(1)}}
	controller.updateLimits()
	return controller
}

// SetPacketBytes changes Config.PacketBytes, after path MTU discovery.
func (c *Controller) SetPacketBytes(packetBytes int) {
	c.config.PacketBytes = packetBytes
	c.updateLimits()
}

// LimitBursts shortens the interval between bursts at high rates, for a sender whose timer is precise enough.
func (c *Controller) LimitBursts(maxBytes int) {
	c.pacer.maxBurstBytes = float64(maxBytes)
	c.updateLimits()
}

// SuggestCapacity has a sender that has not filled its path start from rate, which has filled a path with the same likely bottleneck.
func (c *Controller) SuggestCapacity(now time.Duration, rate float64) {
	if (c.prober.phase == phaseStartup || c.prober.appLimitedCount >= restartRounds) && rate >= c.model.getLatestRate() {
		c.model.resetRate(rate)
		c.model.capacityExpiresAt = now + capacityLifetime
		c.prober.enterPhase(phaseProbeUp)
		c.ceiling = cubicWindow{}
		c.updateLimits()
	}
}

// GetCapacity returns the delivery rate if that has recently filled the path, and otherwise 0.
func (c *Controller) GetCapacity(now time.Duration) float64 {
	if now >= c.model.capacityExpiresAt || !c.model.previous.isSaturated {
		return 0
	}
	return c.model.getRate()
}

// RecordSend records a transmission of byteCount bytes, which may be several packets. inFlightBytes excludes it.
func (c *Controller) RecordSend(now time.Duration, byteCount, inFlightBytes int) Packet {
	if c.pacer.recordSend(now, byteCount) {
		// The flight shows the sender's share of a processor. Pacing at that rate would lower it again in each round.
		c.sampler.markAppLimited(inFlightBytes)
	}
	c.pacer.setWaiting(inFlightBytes+byteCount < c.windowBytes)
	return c.sampler.recordSend(now, byteCount, inFlightBytes)
}

// MarkAppLimited says that the packets in flight do not show the path's capacity.
func (c *Controller) MarkAppLimited(inFlightBytes int) {
	c.sampler.markAppLimited(inFlightBytes)
	c.pacer.setWaiting(false)
}

// RecordDelivery records that byteCount bytes of packet were acknowledged for the first time.
func (c *Controller) RecordDelivery(now time.Duration, packet Packet, byteCount int) {
	c.sampler.recordDelivery(now, packet, byteCount)
	c.model.addOutcome(byteCount, 0)
}

// RecordLoss records that byteCount bytes of packet are taken to be lost, also after a retransmission timeout.
func (c *Controller) RecordLoss(packet Packet, byteCount int) {
	c.sampler.recordLoss(byteCount)
	if packet.SentAt > c.recoveryStart {
		c.model.addOutcome(0, byteCount)
		c.lastLoss = packet
	}
}

// UpdateModel ends the handling of one acknowledgement. roundTrip is its sample, or 0 if it gave none.
// Call it with the handshake's round trip too.
func (c *Controller) UpdateModel(now, roundTrip time.Duration, inFlightBytes int) {
	if roundTrip > 0 {
		c.model.addRoundTrip(now, roundTrip)
	}
	sample, hasSample := c.sampler.takeSample(c.model.minRoundTrip)
	if hasSample {
		c.model.addRateSample(sample)
		c.aggregation.addAck(now, c.sampler.deliveredBytes, c.model.getRate(), c.windowBytes)
	}
	c.reactToLoss(now)
	if c.sampler.newest.SentAt <= c.recoveryStart {
		// Less than its part of the empty path would drain no more of the queue. Only the whole flight shows that part.
		c.ceiling.limitReduction(c.model.getLatestRate() * c.model.minRoundTrip.Seconds())
	}
	if hasSample && c.model.isRoundComplete(now, sample) {
		finished := c.model.finishRound(now, c.sampler.deliveredBytes)
		c.aggregation.finishRound()
		c.prober.finishRound(&c.model, finished)
		c.ceiling.wasPersistent = c.ceiling.wasPersistent && c.model.emptyRoundCount < competitorRounds
		if !finished.isCongested && !c.model.hasQueue() && c.prober.isRaisingRate() {
			c.ceiling.raiseTo(probeUpGain * c.model.getRate() * (c.model.minRoundTrip + ackAllowance).Seconds())
		}
		if c.prober.phase == phaseStartup {
			c.ceiling = cubicWindow{}
		}
	}
	c.ceiling.growWindow(now, c.model.latestRoundTrip, c.config.PacketBytes)
	c.prober.updatePhase(now, &c.model, inFlightBytes)
	c.updateLimits()
}

func (c *Controller) reactToLoss(now time.Duration) {
	lost := c.lastLoss
	c.lastLoss = Packet{}
	// A sender that is almost idle has nothing to give up.
	isIdle := lost.isAppLimited && lost.inFlightBytes <= initialWindowPackets*c.config.PacketBytes
	if lost.inFlightBytes == 0 || isIdle {
		return
	}
	c.model.detectShallowBuffer(now, lost.inFlightBytes, c.config.PacketBytes)
	if !c.model.isLossCongestion(lost.inFlightBytes, c.config.PacketBytes, c.prober.phase == phaseStartup) {
		return
	}
	c.recoveryStart, c.model.round.isCongested = now, true
	c.ceiling.reduceWindow(now, float64(lost.inFlightBytes))
	wasLossHeavy := c.model.previous.isLossAbove(heavyLoss, 0, c.config.PacketBytes)
	c.ceiling.wasPersistent = wasLossHeavy || c.model.hasQueue()
	c.prober.stopRaisingRate()
	if wasLossHeavy {
		// A policer or a full socket let an earlier burst through, so the maximum is too high to pace at.
		c.model.resetRate(c.model.previous.maxRate)
	}
}

func (c *Controller) updateLimits() {
	rate := c.prober.getPacingGain(&c.model) * c.model.getRate()
	if c.model.isRoundTripMinimal() {
		rate /= 1 - min(c.model.getRandomLoss(), maxCompensatedLoss)
	}
	roundTrip := cmp.Or(c.model.minRoundTrip, defaultRoundTrip).Seconds()
	if c.prober.phase == phaseStartup {
		rate = max(rate, c.config.InitialRate, startupGain*float64(initialWindowPackets*c.config.PacketBytes)/roundTrip)
	}
	burstInterval := minBurstInterval
	if !c.ceiling.isSet() { // No queue has overflowed yet.
		burstInterval = min(max(c.model.minRoundTrip/8, minBurstInterval), maxBurstInterval)
	}
	c.pacer.setRate(max(rate, float64(c.config.PacketBytes)/max(roundTrip, ackAllowance.Seconds())), burstInterval, c.config.PacketBytes)
	c.windowBytes = c.computeWindowBytes()
}

// GetWindowBytes returns the limit of the bytes in flight.
func (c *Controller) GetWindowBytes() int { return c.windowBytes }

func (c *Controller) computeWindowBytes() int {
	window := windowGain*c.model.getPipeBytes() + max(c.model.getRate()*ackAllowance.Seconds(), c.aggregation.getExcessBytes())
	switch c.prober.phase {
	case phaseDrain, phaseCruise, phaseProbeUp:
		if c.ceiling.isSet() {
			// A competing flow's queue can be longer than the path.
			window = max(window, probeUpGain*c.model.getRate()*c.model.previous.minRoundTrip.Seconds())
		}
	case phaseStartup:
		initial := c.config.InitialRate * (cmp.Or(c.model.minRoundTrip, defaultRoundTrip) + ackAllowance).Seconds()
		window = max(window*startupGain/windowGain, initial, float64(initialWindowPackets*c.config.PacketBytes))
	case phaseProbeRoundTrip:
		window = c.model.getPipeBytes() / 2
	}
	return max(int(c.ceiling.limitWindow(window)), minWindowPackets*c.config.PacketBytes)
}

// GetSendTime returns the earliest time of the next transmission: now, or the start of the next burst.
func (c *Controller) GetSendTime(now time.Duration) time.Duration { return c.pacer.getSendTime(now) }

// GetDeliveryRate returns the highest recent delivery rate, in bytes a second.
func (c *Controller) GetDeliveryRate() float64 { return c.model.getRate() }

// GetMinRoundTrip returns the round trip of the empty path, or 0 before the first sample.
func (c *Controller) GetMinRoundTrip() time.Duration { return c.model.minRoundTrip }
