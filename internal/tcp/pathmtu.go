package tcp

import "time"

const (
	// baseDataBytes fits the smallest MTU that every IPv4 host must accept.
	baseDataBytes = minMTU - minHeaderBytes - timestampOptionBytes
	// After blackHoleLossCount losses of one range, its size is suspected. An outage looks the same, but one probe then restores the size.
	blackHoleLossCount = 3
	// A size fails after maxProbeLossCount lost probes, and is tried again after searchRetryInterval.
	maxProbeLossCount   = 2
	searchRetryInterval = 10 * time.Minute
	// searchPrecisionBytes is the unit of WireGuard's padding.
	searchPrecisionBytes = 16
)

// pathMTU finds the largest segment data size that reaches the peer, from ICMP errors (RFC 1191),
// and where those are dropped by a binary search with ordinary data (RFC 4821).
type pathMTU struct {
	// dataBytes is the size of a full segment. limitBytes follows from the MSS options.
	dataBytes, limitBytes int64
	// failedBytes is the smallest size that has failed. It applies until retryAt.
	failedBytes int64
	retryAt     time.Duration
	isProbing   bool
	lossCount   int
}

// getProbeBytes returns the size of the next probe, or 0 if none is due.
func (p *pathMTU) getProbeBytes(now time.Duration) int64 {
	switch {
	case p.isProbing || p.dataBytes == p.limitBytes:
		return 0
	case now >= p.retryAt || p.failedBytes > p.limitBytes:
		return p.limitBytes
	case p.failedBytes-p.dataBytes <= searchPrecisionBytes:
		return 0
	}
	return (p.dataBytes + p.failedBytes) / 2
}

// chooseDataBytes returns the size limit of a new segment, when availableBytes could be sent.
func (p *pathMTU) chooseDataBytes(now time.Duration, availableBytes int64) int64 {
	if probeBytes := p.getProbeBytes(now); probeBytes <= availableBytes {
		return max(probeBytes, p.dataBytes)
	}
	return p.dataBytes
}

// startProbe reports whether a segment of byteCount bytes is to be sent as the next probe.
func (p *pathMTU) startProbe(now time.Duration, byteCount int64) bool {
	isProbe := byteCount > p.dataBytes && byteCount == p.getProbeBytes(now)
	p.isProbing = p.isProbing || isProbe
	return isProbe
}

func (p *pathMTU) recordDelivery(byteCount int64, isProbe bool) {
	if p.dataBytes = min(max(p.dataBytes, byteCount), p.limitBytes); isProbe {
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

// suspectBlackHole falls back to baseDataBytes and restarts the search, if the lost byteCount exceeds that.
func (p *pathMTU) suspectBlackHole(byteCount int64) {
	if byteCount > baseDataBytes {
		p.dataBytes, p.retryAt, p.lossCount = baseDataBytes, 0, 0
	}
}

// handleFragmentationNeeded applies an ICMP error that quotes the segment at sequence, if that is in flight (RFC 5927).
func (m *machine) handleFragmentationNeeded(sequence uint32, mtu int) {
	s, f := &m.sender, m.sender.flight
	offset, dataBytes := toOffset(m.record.LocalISN, sequence, s.peerAck), m.toDataBytes(mtu-minHeaderBytes)
	if f == nil || offset < s.peerAck || offset >= s.sent || mtu < minHeaderBytes+minMSS {
		return
	}
	if dataBytes >= f.pathMTU.dataBytes && !f.pathMTU.isProbing {
		return
	}
	f.pathMTU.dataBytes = min(f.pathMTU.dataBytes, dataBytes)
	for index := f.scoreboard.ranges.first; index < f.scoreboard.ranges.end; index++ {
		if sent := f.scoreboard.ranges.getItem(index); sent.packetBytes > dataBytes {
			m.markLost(index, false)
			sent.packetBytes = dataBytes // If the packet arrives after all, that must not raise the size.
		}
	}
	f.pathMTU.failedBytes, f.pathMTU.retryAt = dataBytes+1, m.now+searchRetryInterval
}
