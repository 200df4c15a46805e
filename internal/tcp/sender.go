package tcp

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/congestion"
)

const (
	// A writer may be ahead of transmission by minUnsentBytes, or by unsentDuration, which covers its next read from a distant leader.
	unsentDuration = 200 * time.Millisecond
	minUnsentBytes = 128 << 10
	// maxRangeCount bounds the scoreboard when segments are small.
	maxRangeCount = 16384
	// With longFlightBytes outstanding, a lost retransmission is likely to stall the peer's window, or that of ssh or HTTP/2.
	// So a retransmission is sent twice, unless more than maxSparseLossCount others wait, as after a queue overflow.
	longFlightBytes    = 1 << 20
	maxSparseLossCount = 2
)

// sender is the sending half of a machine.
type sender struct {
	// written is the offset of the next Write, and sent is SND.NXT.
	written, sent       int64
	sentByEarlierOwners int64
	// inheritedEnd bounds the bytes that the peer held out of order when the connection was rebuilt.
	inheritedEnd int64
	finOffset    int64
	// peerAck is the peer's highest ACK number. After a rebuild it may exceed written.
	peerAck, peerWindowEnd int64
	// ackOffset is the highest offset beyond sent that an ACK can have had. A peer ignores the window of a segment below it (RFC 9293, SND.WL1).
	ackOffset int64
	// reservedBytes may be buffered regardless of the windows.
	reservedBytes     int64
	handshakeDuration time.Duration
	// awaitsWindow says that CountWindowBytes has returned 0.
	awaitsWindow bool
	// isFINWithheld says that a probe has taken the place of a FIN that a listener could accept.
	isFINWithheld bool
	// isExpired is the argument of SetSendExpiry.
	isExpired func(offset uint64) bool
	// flight is nil until there is something to send, which keeps a connection that waits for a pass small.
	flight *flight
}

// flight is the state of transmission and loss recovery.
type flight struct {
	buffer     sendBuffer
	scoreboard scoreboard
	controller congestion.Controller
	roundTrip  roundTripEstimator
	pathMTU    pathMTU
	recovery   recovery
	// pacingDeadline is when the controller allows the next burst, if one is waiting.
	pacingDeadline time.Duration
}

func newSender(progress Progress) sender {
	delivered := int64(progress.Delivered)
	return sender{
		written: delivered, sent: delivered, peerAck: delivered, peerWindowEnd: delivered,
		sentByEarlierOwners: int64(progress.Sent), finOffset: noFIN,
	}
}

func (m *machine) getFlight() *flight {
	if m.sender.flight == nil {
		dataBytes := m.toDataBytes(min(int(m.record.PeerMSS), m.config.getMSS()))
		m.sender.flight = &flight{
			controller:     *congestion.New(congestion.Config{PacketBytes: int(dataBytes)}),
			pathMTU:        pathMTU{dataBytes: dataBytes, limitBytes: dataBytes},
			recovery:       recovery{retransmissionDeadline: noDeadline, reorderDeadline: noDeadline},
			pacingDeadline: noDeadline,
		}
	}
	return m.sender.flight
}

// toDataBytes returns the data size of a full segment.
func (m *machine) toDataBytes(mss int) int64 {
	if m.record.HasTimestamps {
		mss -= timestampOptionBytes
	}
	return int64(mss)
}

// getSentBound returns the most bytes that the peer can have received, without the FIN.
func (s *sender) getSentBound() int64 {
	return min(max(s.sent, s.sentByEarlierOwners), s.finOffset)
}

// getNextOffset returns the offset of an empty segment: SND.NXT, kept inside the peer's window.
func (s *sender) getNextOffset() int64 {
	return max(s.peerAck, min(s.sent, s.peerWindowEnd))
}

func (s *sender) getBufferedBytes() int64 { return max(s.written-s.peerAck, 0) }

func (s *sender) getDeadline() time.Duration {
	if s.flight == nil {
		return noDeadline
	}
	return min(s.flight.pacingDeadline, s.flight.recovery.retransmissionDeadline, s.flight.recovery.reorderDeadline)
}

func (s *sender) freeIdleMemory() {
	if f := s.flight; f != nil {
		f.buffer.chunks.freeIfEmpty()
		f.scoreboard.ranges.freeIfEmpty()
		f.scoreboard.transmissions.freeIfEmpty()
	}
}

// skipAcked advances written, up to limit, over what the peer has acknowledged. It returns the distance.
func (s *sender) skipAcked(limit int64) int64 {
	count := max(min(s.peerAck, limit)-s.written, 0)
	s.written, s.sent = s.written+count, s.sent+count
	return count
}

// getWriteError returns nil while the stream may grow.
func (m *machine) getWriteError() error {
	if m.phase >= phaseTimeWait || m.sender.finOffset != noFIN {
		return cmp.Or(m.state.Err, ErrClosed)
	}
	return nil
}

// writeData takes as much of data as there is space for, and returns the count. If isShared, it may retain data.
func (m *machine) writeData(data []byte, isShared bool) (int, error) {
	if err := m.getWriteError(); err != nil || m.phase != phaseOpen {
		return 0, err
	}
	s := &m.sender
	skippedBytes := s.skipAcked(s.written + int64(len(data)))
	if data = data[skippedBytes:]; len(data) > 0 {
		f := m.getFlight()
		if space := m.getWritableBytes(); space < int64(len(data)) {
			data = data[:space-space%f.pathMTU.dataBytes]
		}
		if isShared {
			f.buffer.shareData(s.written, data, m.now)
		} else {
			f.buffer.copyData(s.written, data)
		}
		s.written += int64(len(data))
	}
	return int(skippedBytes) + len(data), nil
}

func (m *machine) writeFIN() error {
	s := &m.sender
	if s.finOffset != noFIN {
		return nil
	}
	if err := m.getWriteError(); err != nil {
		return err
	}
	if s.finOffset = s.written; s.skipAcked(s.written+1) == 0 {
		m.getFlight()
		s.written++
	}
	m.events |= EventWritable
	return nil
}

// getWritableBytes allows little beyond what can be sent, so a stalled reader or a slow path holds little memory.
func (m *machine) getWritableBytes() int64 {
	s := &m.sender
	unsentLimit := int64(max(s.flight.controller.GetDeliveryRate()*unsentDuration.Seconds(), minUnsentBytes))
	end := max(min(s.sent+unsentLimit, s.peerWindowEnd+minBufferBytes), s.peerAck+s.reservedBytes)
	return max(min(end, s.peerAck+m.budget.getBufferLimit())-s.written, 0)
}

// CountWindowBytes returns how many more bytes the peer's window takes, plus one that starts the window probes, up to limit.
// After it has returned 0, EventStateChanged follows once the window has opened.
func (c *Conn) CountWindowBytes(limit int) int {
	if c.machine.phase != phaseOpen {
		return limit
	}
	s := &c.machine.sender
	count := min(max(max(s.peerWindowEnd, s.peerAck)+1-s.written, 0), int64(limit))
	s.awaitsWindow = count == 0
	return int(count)
}

// SetSendExpiry suspends all transmission of bytes while isExpired returns true for the oldest unacknowledged one.
// Probes still ask the peer what it has received. isExpired must neither block nor use the connection.
func (c *Conn) SetSendExpiry(isExpired func(offset uint64) bool) {
	c.runStep(func(m *machine) { m.sender.isExpired = isExpired })
}

func (s *sender) hasExpiredBytes() bool {
	return s.isExpired != nil && s.peerAck < s.finOffset && s.isExpired(uint64(max(s.peerAck, 0)))
}

// IsPacketExpired reports whether an earlier packet of Config.Output must no longer be sent:
// it has unacknowledged bytes that SetSendExpiry suspends, or whose connection has ended.
func (s *Stack) IsPacketExpired(packet []byte) bool {
	var outbound segment
	if !outbound.parsePacket(packet, false) || len(outbound.data) == 0 {
		return false
	}
	conn := s.conns.findConn(Flow{Local: outbound.source, Peer: outbound.destination})
	if conn == nil {
		return true
	}
	m := &conn.machine
	end := toOffset(m.record.LocalISN, outbound.sequence, m.sender.peerAck) + int64(len(outbound.data))
	return end > m.sender.peerAck && (m.phase >= phaseTimeWait || m.sender.hasExpiredBytes())
}

// sendData transmits lost ranges and then new ones, as far as the windows and the pacer allow.
func (m *machine) sendData() {
	s, f := &m.sender, m.sender.flight
	if s.awaitsWindow && s.written <= max(s.peerWindowEnd, s.peerAck) {
		s.awaitsWindow = false
		m.events |= EventStateChanged
	}
	if f == nil {
		return
	}
	// With unacknowledged bytes, the retransmission timer or the prober causes further steps.
	if f.buffer.copyOldChunks(s.peerAck, m.now); m.awaitsAcceptance {
		return
	}
	f.pacingDeadline = noDeadline
	isExpired := s.hasExpiredBytes()
	for windowBytes := f.controller.GetWindowBytes(); !isExpired && f.scoreboard.inFlightBytes < windowBytes; {
		index, isLost := f.scoreboard.findLostRange(s.peerWindowEnd)
		end := m.getNewRangeEnd()
		if !isLost && end == s.sent {
			f.controller.MarkAppLimited(f.scoreboard.inFlightBytes)
			break
		}
		if sendTime := f.controller.GetSendTime(m.now); sendTime > m.now {
			f.pacingDeadline = sendTime
			break
		}
		if !isLost {
			index, s.sent = f.scoreboard.addRange(s.sent, end), end
		}
		if m.transmitRange(index, true); isLost && f.scoreboard.lostCount <= maxSparseLossCount && s.sent-s.peerAck > longFlightBytes && !f.pathMTU.isProbing {
			m.transmitRange(index, false)
		}
	}
	if s.getBufferedBytes() == 0 {
		f.recovery.retransmissionDeadline = noDeadline
	} else if f.recovery.retransmissionDeadline == noDeadline {
		f.recovery.retransmissionDeadline = m.now + m.getRetransmissionTimeout()
	}
	// The writer is woken once it can double the unsent bytes.
	if m.getWritableBytes() >= max(s.written-s.sent, f.pathMTU.dataBytes) {
		m.events |= EventWritable
	}
}

// getNewRangeEnd returns the end of the next new segment, which is sender.sent if none may be sent.
func (m *machine) getNewRangeEnd() int64 {
	s, f := &m.sender, m.sender.flight
	hasUnackedRange := s.sent > s.peerAck
	// A socket that the FIN had opened would acknowledge the bytes before it.
	mustDelayFIN := s.sent == s.finOffset && hasUnackedRange && m.mayMatchCookie(s.sent)
	if mustDelayFIN || f.scoreboard.ranges.getCount() >= maxRangeCount {
		return s.sent
	}
	dataEnd := min(s.written, s.finOffset)
	end := min(dataEnd, s.sent+f.pathMTU.chooseDataBytes(m.now, min(dataEnd, s.peerWindowEnd)-s.sent))
	if end > max(s.peerWindowEnd, s.sent) {
		if hasUnackedRange { // This avoids the silly window syndrome.
			return s.sent
		}
		return max(s.peerWindowEnd, s.sent)
	}
	if end == dataEnd {
		return s.written // with the FIN, which needs no window
	}
	return end
}

// transmitRange sends the unacknowledged part of a range: in one packet, unless the path MTU has fallen.
func (m *machine) transmitRange(index int64, mayProbeMTU bool) {
	s, f := &m.sender, m.sender.flight
	sent := f.scoreboard.ranges.getItem(index)
	start, dataEnd := max(sent.start, s.peerAck), min(sent.end, s.finOffset)
	sent.isMTUProbe = mayProbeMTU && f.pathMTU.startProbe(m.now, dataEnd-start)
	if sent.packetBytes = dataEnd - start; !sent.isMTUProbe {
		sent.packetBytes = min(sent.packetBytes, f.pathMTU.dataBytes)
	}
	f.scoreboard.recordTransmission(index, f.controller.RecordSend(m.now, sent.getLength(), f.scoreboard.inFlightBytes))
	if start == s.finOffset && m.mayMatchCookie(start) {
		s.isFINWithheld = true
		m.sendOldByte()
		return
	}

	packetBytes := max(sent.packetBytes, f.pathMTU.dataBytes)
	outbound, output := m.buildSegment(start), m.getOutput()
	for isLast := false; !isLast; {
		if start < dataEnd {
			start = m.getPaddedOffset(start)
		}
		end, unackedStart := min(start+packetBytes, dataEnd), max(start, s.peerAck)
		if isLast = end == dataEnd; isLast && sent.end > s.finOffset {
			outbound.flags |= flagFIN
		}
		if isLast && sent.end == s.written { // A PSH on every segment would prevent receive offload.
			outbound.flags |= flagPSH
		}
		packetStart := len(output.buffer)
		outbound.sequence = toSequence(m.record.LocalISN, start)
		output.buffer = append(outbound.appendHeaders(output.buffer, int(end-start)), make([]byte, unackedStart-start)...)
		output.buffer = f.buffer.appendRange(output.buffer, unackedStart, end)
		setTCPChecksum(output.buffer[packetStart:])
		start = end
	}
}
