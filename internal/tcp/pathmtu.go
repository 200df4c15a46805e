package tcp

import "time"

const (
	// basePayloadBytes fits the smallest MTU that every IPv4 host must accept.
	basePayloadBytes = minMTU - minHeaderBytes - timestampOptionBytes
	// After blackHoleLossCount losses of one range, its size is suspected. An outage looks the same, but one probe then restores the size.
	blackHoleLossCount = 3
	// A size fails after maxProbeLossCount lost probes, and is tried again after searchRetryInterval.
	maxProbeLossCount   = 2
	searchRetryInterval = 10 * time.Minute
	// searchPrecisionBytes is the unit of WireGuard's padding.
	searchPrecisionBytes = 16
)

// pathMTU finds the largest payload that reaches the peer, from ICMP errors (RFC 1191),
// and where those are dropped by a binary search with ordinary data (RFC 4821).
type pathMTU struct {
	// payloadBytes is the size of a full segment. limitBytes follows from the MSS options.
	payloadBytes, limitBytes int64
	// failedBytes is the smallest size that has failed. It applies until retryAt.
	failedBytes int64
	retryAt     time.Duration
	isProbing   bool
	lossCount   int
}

// getProbeBytes returns the size of the next probe, or 0 if none is due.
func (p *pathMTU) getProbeBytes(now time.Duration) int64 {
	switch {
	case p.isProbing || p.payloadBytes == p.limitBytes:
		return 0
	case now >= p.retryAt || p.failedBytes > p.limitBytes:
		return p.limitBytes
	case p.failedBytes-p.payloadBytes <= searchPrecisionBytes:
		return 0
	}
	return (p.payloadBytes + p.failedBytes) / 2
}

// choosePayloadBytes returns the size limit of a new segment, when availableBytes could be sent.
func (p *pathMTU) choosePayloadBytes(now time.Duration, availableBytes int64) int64 {
	if probeBytes := p.getProbeBytes(now); probeBytes <= availableBytes {
		return max(probeBytes, p.payloadBytes)
	}
	return p.payloadBytes
}

// startProbe reports whether a segment of byteCount bytes is to be sent as the next probe.
func (p *pathMTU) startProbe(now time.Duration, byteCount int64) bool {
	isProbe := byteCount > p.payloadBytes && byteCount == p.getProbeBytes(now)
	p.isProbing = p.isProbing || isProbe
	return isProbe
}

func (p *pathMTU) recordDelivery(byteCount int64, isProbe bool) {
	if p.payloadBytes = min(max(p.payloadBytes, byteCount), p.limitBytes); isProbe {
		p.isProbing, p.lossCount = false, 0
	}
}

// recordProbeLoss ignores a loss among others, which says nothing about the size (RFC 4821, section 7.6.4).
func (p *pathMTU) recordProbeLoss(now time.Duration, byteCount int64, isIsolated bool) {
	if p.isProbing = false; !isIsolated {
		return
	}
	if p.lossCount++; p.lossCount >= maxProbeLossCount {
		p.failedBytes, p.retryAt, p.lossCount = byteCount, now+searchRetryInterval, 0
	}
}

// suspectBlackHole falls back to basePayloadBytes and restarts the search, if the lost byteCount exceeds that.
func (p *pathMTU) suspectBlackHole(byteCount int64) {
	if byteCount > basePayloadBytes {
		p.payloadBytes, p.retryAt, p.lossCount = basePayloadBytes, 0, 0
	}
}

// handleFragmentationNeeded applies an ICMP error that quotes the segment at sequence, if that is in flight (RFC 5927).
func (m *machine) handleFragmentationNeeded(sequence uint32, mtu int) {
	s, f := &m.sender, m.sender.flight
	offset, payloadBytes := toOffset(m.record.LocalISN, sequence, s.peerAck), m.toPayloadBytes(mtu-minHeaderBytes)
	if f == nil || offset < s.peerAck || offset >= s.sent || mtu < minHeaderBytes+minMSS {
		return
	}
	if payloadBytes >= f.pathMTU.payloadBytes && !f.pathMTU.isProbing {
		return
	}
	f.pathMTU.payloadBytes = min(f.pathMTU.payloadBytes, payloadBytes)
	for index := f.scoreboard.ranges.first; index < f.scoreboard.ranges.end; index++ {
		if sent := f.scoreboard.ranges.getItem(index); sent.packetBytes > payloadBytes {
			m.markLost(index, false)
			sent.packetBytes = payloadBytes // If the packet arrives after all, that must not raise the size.
		}
	}
	f.pathMTU.failedBytes, f.pathMTU.retryAt = payloadBytes+1, m.now+searchRetryInterval
}
