package udpsession

import "time"

const (
	// basePacketBytes fits an MTU of 1,280 with IPv6.
	basePacketBytes = 1232
	// MaxPacketBytes bounds every packet.
	MaxPacketBytes = 32000

	sizeAttemptCount = 3
	// sizeSearchInterval is the time between searches for a larger MTU.
	sizeSearchInterval = time.Minute
	// After blackHoleLossCount large packets are lost, and no later one arrives, the search starts again from basePacketBytes.
	blackHoleLossCount = 3
)

// probeSizes fit loopback, jumbo frames, Ethernet with IPv4 and IPv6, and common tunnels.
var probeSizes = [...]int{MaxPacketBytes, 8952, 1472, 1452, 1392, 1352}

// sizeDiscovery finds the path's MTU from acknowledgements alone, without ICMP (RFC 8899).
type sizeDiscovery struct {
	packetBytes              int
	probeAt                  time.Duration
	probeIndex, attemptCount int
	// lossCount counts the large packets lost after largeNumber, the last that arrived.
	largeNumber uint64
	lossCount   int
}

func (d *sizeDiscovery) recordDelivery(packet *sentPacket) (hasChanged bool) {
	hasChanged = packet.byteCount > d.packetBytes
	if packet.byteCount >= d.packetBytes {
		d.packetBytes, d.largeNumber, d.lossCount = packet.byteCount, max(d.largeNumber, packet.number), 0
	}
	return hasChanged
}

func (d *sizeDiscovery) recordLoss(now time.Duration, packet *sentPacket) (hasChanged bool) {
	if packet.byteCount <= basePacketBytes || packet.byteCount > d.packetBytes || packet.number < d.largeNumber {
		return false
	}
	if d.lossCount++; d.lossCount < blackHoleLossCount {
		return false
	}
	*d = sizeDiscovery{packetBytes: basePacketBytes, probeAt: now}
	return true
}

// AppendSizeProbe appends a packet that is larger than GetPacketBytes, or nothing if none is due.
// It must be sent without fragmentation, and may be dropped if it exceeds the interface's MTU.
func (s *Session) AppendSizeProbe(now time.Duration, buffer []byte) []byte {
	search := &s.size
	if now < search.probeAt {
		return buffer
	}
	if search.probeIndex == len(probeSizes) || probeSizes[search.probeIndex] <= search.packetBytes {
		search.probeIndex, search.probeAt = 0, now+s.flight.getProbeTimeout()
		if search.attemptCount++; search.attemptCount >= sizeAttemptCount {
			search.probeAt = now + sizeSearchInterval
		}
		return buffer
	}
	start, record := len(buffer), sentPacket{state: stateSizeProbe, byteCount: probeSizes[search.probeIndex]}
	buffer = appendFrameHeader(s.cipher.appendHeader(buffer, s.nextNumber), framePing)
	buffer = s.cipher.sealPacket(appendPadding(buffer, start+record.byteCount-tagBytes), start, s.nextNumber)
	record.SentAt = now
	s.flight.addPacket(s.nextNumber, record)
	s.nextNumber++
	search.probeIndex++
	return buffer
}
