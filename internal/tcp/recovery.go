package tcp

import (
	"cmp"
	"time"
)

// This file processes the peer's ACKs and detects loss. A range is lost once a later transmission was delivered
// and a reordering window has passed (RACK, RFC 8985). A timeout only retransmits the first range, as a tail
// loss probe, and its ACK shows what else is lost. So a slow commit at the peer costs one packet.

const (
	minTailProbeTimeout = 10 * time.Millisecond
	// minRetransmissionTimeout covers a delayed ACK.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxInitialTimeout bounds the timeout before the first sample, since a handshake may have waited for a failover.
	maxInitialTimeout = 750 * time.Millisecond
	// maxRetransmissionTimeout bounds the wait after a peer becomes reachable again, unless the round trip needs more.
	maxRetransmissionTimeout = 2 * time.Second
	maxRoundTrip             = 2 * time.Second
	maxBackoffCount          = 4
	// maxEchoAgeMilliseconds bounds the round-trip samples taken from timestamp echoes.
	maxEchoAgeMilliseconds = 60_000
	// The reordering window starts at a sixteenth of the round trip, and doubles up to maxReorderCount times.
	minReorderWindow = time.Millisecond
	maxReorderCount  = 4
	// The window halves after reorderDecayRounds round trips with loss but no spurious retransmission (RFC 8985, section 6.2).
	reorderDecayRounds = 16
	// duplicateACKThreshold applies to ACKs without SACK blocks (RFC 5681).
	duplicateACKThreshold = 3
)

// roundTripEstimator follows RFC 6298. Its fields are 0 before the first sample.
type roundTripEstimator struct {
	smoothed, variation time.Duration
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	if e.smoothed == 0 {
		e.smoothed, e.variation = sample, sample/2
		return
	}
	e.variation += ((e.smoothed - sample).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
}

type recovery struct {
	retransmissionDeadline, reorderDeadline time.Duration
	// reopenedAt is when the peer's zero window last ended. The ACK of an earlier transmission measures that pause, not the path.
	reopenedAt time.Duration
	// timeoutCount and duplicateACKCount are counted since the ACK number last advanced.
	timeoutCount, duplicateACKCount int
	// deliveredSerial is the latest transmission that is known to be delivered, which took deliveryTime.
	deliveredSerial int64
	deliveryTime    time.Duration
	// unprovenCount counts the timeouts since deliveredSerial last advanced.
	unprovenCount int
	// reorderCount counts the round trips with a spurious retransmission, the latest at reorderedAt.
	reorderCount int
	reorderedAt  time.Duration
	// lossRoundCount counts the round trips with loss since reorderCount was last set, the latest from lossRoundStart.
	lossRoundCount int
	lossRoundStart time.Duration
	// hasOutcome says that the controller's model is due for an update, with roundTripSample unless that is 0.
	hasOutcome      bool
	roundTripSample time.Duration
}

func (r *recovery) countLossRound(now, roundTrip time.Duration) {
	if now-r.lossRoundStart <= roundTrip {
		return
	}
	if r.lossRoundCount, r.lossRoundStart = r.lossRoundCount+1, now; r.lossRoundCount >= reorderDecayRounds {
		r.reorderCount, r.lossRoundCount = max(r.reorderCount-1, 0), 0
	}
}

// handleACK takes the ACK number, window and SACK blocks of an acceptable segment. detectLosses follows a run of these.
func (m *machine) handleACK(inbound *segment, ack int64) {
	s, f := &m.sender, m.sender.flight
	if ack < s.peerAck {
		return
	}
	previousACK, previousWindowEnd := s.peerAck, s.peerWindowEnd
	s.peerAck, s.peerWindowEnd = ack, ack+int64(inbound.window)<<m.record.PeerWindowScale
	if ack == previousACK && toOffset(m.record.PeerISN, inbound.sequence, m.receiver.next) < m.receiver.next {
		s.peerWindowEnd = max(s.peerWindowEnd, previousWindowEnd) // A reordered segment does not shrink the window.
	}
	s.sent = max(s.sent, min(ack, s.written))
	if f == nil {
		return
	}
	ranges := &f.scoreboard.ranges
	if previousWindowEnd <= previousACK && inbound.window > 0 {
		f.recovery.reopenedAt = m.now
	}
	if hasWindowOpened := previousWindowEnd <= ack && inbound.window > 0; ack > previousACK || hasWindowOpened {
		f.recovery.timeoutCount, f.recovery.duplicateACKCount, f.recovery.retransmissionDeadline = 0, 0, noDeadline
		f.buffer.discardBelow(ack)
		for echoAge := m.getEchoAge(inbound); ranges.getCount() > 0 && ranges.getItem(ranges.first).end <= ack; ranges.popItem() {
			m.markDelivered(ranges.first, previousACK, echoAge)
		}
	} else if ranges.getCount() > 0 && len(inbound.data) == 0 && inbound.sack.count == 0 && s.peerWindowEnd == previousWindowEnd {
		if f.recovery.duplicateACKCount++; f.recovery.duplicateACKCount == duplicateACKThreshold && !ranges.getItem(ranges.first).isRetransmitted {
			m.markLost(ranges.first, true)
		}
	}
	for _, block := range inbound.sack.blocks[:inbound.sack.count] {
		start, end := toOffset(m.record.LocalISN, block.start, ack), toOffset(m.record.LocalISN, block.end, ack)
		index := f.scoreboard.skipDelivered(f.scoreboard.findRangeFrom(start))
		for ; index < ranges.end && min(ranges.getItem(index).end, s.finOffset) <= end; index = f.scoreboard.skipDelivered(index) {
			m.markDelivered(index, previousACK, 0)
		}
	}
}

// getEchoAge returns how long ago the timestamp that inbound echoes was sent, or 0 if that is unknown.
func (m *machine) getEchoAge(inbound *segment) time.Duration {
	age := m.getTimestamp() - inbound.timestampEcho
	if !inbound.hasTimestamp || inbound.timestampEcho == 0 || age > maxEchoAgeMilliseconds {
		return 0
	}
	return max(time.Duration(age)*time.Millisecond, time.Microsecond)
}

func (m *machine) markDelivered(index, previousACK int64, echoAge time.Duration) {
	f := m.sender.flight
	r, sent := &f.recovery, f.scoreboard.ranges.getItem(index)
	if sent.state == rangeDelivered {
		return
	}
	f.scoreboard.setState(index, rangeDelivered)
	f.controller.RecordDelivery(m.now, sent.packet, sent.getLength())
	f.pathMTU.recordDelivery(sent.packetBytes, sent.isMTUProbe)
	r.hasOutcome, sent.isMTUProbe = true, false

	age, minRoundTrip := max(m.now-sent.packet.SentAt, time.Microsecond), f.controller.GetMinRoundTrip()
	mayBeInherited := previousACK < sent.start && sent.start < m.sender.inheritedEnd
	isBareFIN := sent.start == m.sender.finOffset && m.sender.peerAck < sent.end // SACK blocks do not show whether it arrived.
	switch {
	case isBareFIN, mayBeInherited && age < cmp.Or(minRoundTrip, noDeadline):
	case sent.isRetransmitted && echoAge == 0 && age < minRoundTrip*3/4 && r.unprovenCount <= 1:
		// An earlier transmission arrived, late or out of order. After repeated timeouts, minRoundTrip is more likely to be wrong.
		if r.unprovenCount == 0 && m.now-r.reorderedAt > f.roundTrip.smoothed {
			r.reorderCount, r.reorderedAt, r.lossRoundCount = min(r.reorderCount+1, maxReorderCount), m.now, 0
		}
	case sent.isRetransmitted && echoAge > age+time.Millisecond: // RFC 3522
		r.roundTripSample = cmp.Or(r.roundTripSample, echoAge)
	case sent.serial >= r.deliveredSerial:
		if r.deliveredSerial, r.deliveryTime, r.unprovenCount = sent.serial, age, 0; !sent.isRetransmitted || echoAge > 0 {
			r.roundTripSample = age
		}
	}
	if sent.packet.SentAt < r.reopenedAt {
		r.roundTripSample = 0
	}
}

// markLost queues a range in flight for retransmission. The loss of a packet above the path MTU is no congestion.
func (m *machine) markLost(index int64, mayBeCongestion bool) {
	f := m.sender.flight
	sent := f.scoreboard.ranges.getItem(index)
	if sent.state != rangeInFlight {
		return
	}
	f.scoreboard.setState(index, rangeLost)
	if sent.isMTUProbe {
		sent.isMTUProbe = false
		f.pathMTU.recordProbeLoss(m.now, sent.packetBytes, f.scoreboard.lostCount <= maxSparseLossCount)
	}
	if sent.end > m.sender.peerWindowEnd || sent.packetBytes > f.pathMTU.dataBytes {
		return
	}
	if sent.lossCount++; sent.lossCount >= blackHoleLossCount {
		f.pathMTU.suspectBlackHole(sent.packetBytes)
	}
	if mayBeCongestion {
		f.controller.RecordLoss(sent.packet, sent.getLength())
		f.recovery.hasOutcome = true
	}
}

// detectLosses applies RACK, and updates the model of the path.
func (m *machine) detectLosses() {
	f := m.sender.flight
	r := &f.recovery
	r.reorderDeadline = noDeadline
	reorderWindow := max(f.controller.GetMinRoundTrip()/16, minReorderWindow) << r.reorderCount
	for r.reorderDeadline == noDeadline {
		index, isFound := f.scoreboard.findOldestInFlight()
		if !isFound || f.scoreboard.ranges.getItem(index).serial >= r.deliveredSerial {
			break
		}
		if deadline := f.scoreboard.ranges.getItem(index).packet.SentAt + r.deliveryTime + reorderWindow; m.now < deadline {
			r.reorderDeadline = deadline
		} else {
			m.markLost(index, true)
			r.countLossRound(m.now, f.roundTrip.smoothed)
		}
	}
	if r.roundTripSample > 0 {
		f.roundTrip.addSample(r.roundTripSample)
	}
	if r.hasOutcome {
		f.controller.UpdateModel(m.now, r.roundTripSample, f.scoreboard.inFlightBytes)
	}
	r.hasOutcome, r.roundTripSample = false, 0
}

func (m *machine) getRetransmissionTimeout() time.Duration {
	f := m.sender.flight
	smoothed, margin := f.roundTrip.smoothed, 4*f.roundTrip.variation
	timeout := smoothed + max(margin, minRetransmissionTimeout)
	if smoothed == 0 {
		timeout = min(timeout+2*m.sender.handshakeDuration, maxInitialTimeout)
	} else if f.recovery.timeoutCount == 0 && m.sender.sent-m.sender.peerAck > f.pathMTU.dataBytes { // The peer delays no ACK.
		timeout = min(timeout, smoothed+max(margin, smoothed, minTailProbeTimeout))
	}
	return min(timeout<<min(max(f.recovery.timeoutCount-1, 0), maxBackoffCount), max(maxRetransmissionTimeout, 2*min(f.controller.GetMinRoundTrip(), maxRoundTrip)))
}

func (m *machine) handleSenderDeadlines() {
	r := &m.sender.flight.recovery
	if m.now >= r.reorderDeadline {
		m.detectLosses()
	}
	if m.now >= r.retransmissionDeadline {
		r.timeoutCount, r.unprovenCount = r.timeoutCount+1, r.unprovenCount+1
		m.retransmitFirstRange()
	}
}

// retransmitFirstRange ignores the windows. If nothing is outstanding, or the bytes have expired, it probes the peer.
func (m *machine) retransmitFirstRange() {
	f := m.sender.flight
	f.recovery.retransmissionDeadline = noDeadline
	ranges := &f.scoreboard.ranges
	if ranges.getCount() == 0 || m.sender.hasExpiredBytes() {
		m.sendProbe()
		return
	}
	if ranges.getItem(ranges.first).state == rangeDelivered {
		// The peer has discarded what it acknowledged selectively, as a rebuilt connection does.
		for index := ranges.first; index < ranges.end; index++ {
			if ranges.getItem(index).state == rangeDelivered {
				f.scoreboard.setState(index, rangeLost)
			}
		}
	}
	m.markLost(ranges.first, false)
	m.transmitRange(ranges.first, false)
}

// handleUnreachable reverts the backoff at the ICMP error with which a peer announces a rebuild (RFC 6069).
func (m *machine) handleUnreachable(sequence uint32) {
	if f := m.sender.flight; f != nil && f.recovery.timeoutCount > 0 && sequence == toSequence(m.record.LocalISN, m.sender.peerAck) {
		f.recovery.timeoutCount = 0
		m.retransmitFirstRange()
	}
}
