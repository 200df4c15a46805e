package udpsession

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// Stream 0 waits for neither the window nor the pacer, while its unacknowledged bytes are below urgentAllowanceBytes.
	urgentAllowanceBytes = 16 << 10
	// On a path longer than 2 × repeatDelay, stream 0 is sent twice, unless it exceeds maxUrgentRepeatBytes in that time.
	// So are retransmissions up to maxLostRepeatBytes, while the path has spare capacity: a second loss costs another round trip.
	repeatDelay          = 4 * time.Millisecond
	maxUrgentRepeatBytes = 2400
	maxLostRepeatBytes   = 64 << 10
	// Stream 2 precedes stream 1 in one of this many packets. It carries replication, which uploads must not stop.
	lastStreamInterval = 3
	// maxUnrequestedBytes bounds the interval of acknowledgements at high rates.
	maxUnrequestedBytes = 256 << 10
	keepAliveInterval   = time.Second
	// Unanswered probes are repeated after a sixteenth of the silence, within these bounds.
	minProbeInterval, maxProbeInterval = 40 * time.Millisecond, 5 * time.Second
	// The first probes may arrive before the peer has the session. Their interval doubles from firstProbeInterval.
	firstProbeInterval = 3 * time.Millisecond
)

// AppendPacket appends the next packet, of at most GetPacketBytes, or nothing if none is due.
func (s *Session) AppendPacket(now time.Duration, buffer []byte) []byte {
	if now >= s.flight.lossAt {
		s.detectLoss(now)
		s.controller.UpdateModel(now, 0, s.flight.byteCount)
	}
	s.startDueResends(now)
	if now >= s.repeatAt {
		s.repeatAt = never
		for index, limitBytes := range [StreamCount]uint64{maxUrgentRepeatBytes, maxLostRepeatBytes, maxLostRepeatBytes} {
			s.outbound[index].startRepeats(limitBytes)
		}
	}
	if probeTime := s.getProbeTime(); now >= probeTime {
		// The time in which this process did not probe is not the silence of its peer.
		s.flight.ackedAt = min(s.flight.ackedAt+now-probeTime, now)
		s.prepareProbe()
		// A probe must pass even if the path's MTU has fallen.
		return s.buildPacket(now, buffer, basePacketBytes, StreamCount, true)
	}
	streamCount := s.countAdmittedStreams(now)
	if !s.hasSendableBytes(streamCount) && now < s.acks.deadline {
		return buffer
	}
	return s.buildPacket(now, buffer, s.size.packetBytes, streamCount, false)
}

func (s *Session) scheduleRepeat(now time.Duration, content streamSpan) {
	if s.controller.GetMinRoundTrip() > 2*repeatDelay {
		s.outbound[content.stream].repeats.addSpan(content.span)
		s.repeatAt = min(s.repeatAt, (now+repeatDelay).Truncate(wakeupInterval)+wakeupInterval)
	}
}

// countAdmittedStreams returns how many streams, from stream 0 on, congestion control lets send.
func (s *Session) countAdmittedStreams(now time.Duration) int {
	if s.flight.byteCount < s.controller.GetWindowBytes() {
		if !s.hasSendableBytes(StreamCount) {
			s.controller.MarkAppLimited(s.flight.byteCount)
		}
		if s.controller.GetSendTime(now) <= now {
			return StreamCount
		}
	}
	if urgent := &s.outbound[0]; urgent.sent-urgent.getFirstUnacked().start < urgentAllowanceBytes {
		return 1
	}
	return 0
}

func (s *Session) hasSendableBytes(streamCount int) bool {
	for index := range streamCount {
		if next := s.outbound[index].getNextSpan(); next.start < next.end {
			return true
		}
	}
	return false
}

// getProbeTime returns when to elicit an acknowledgement: to detect the loss of the last packets or of credit, or as a keepalive.
func (s *Session) getProbeTime() time.Duration {
	switch flight := &s.flight; {
	case flight.isProbing:
		silence := flight.sentAt - flight.ackedAt
		return flight.sentAt + min(max(silence/16, min(silence, minProbeInterval), firstProbeInterval), maxProbeInterval)
	case flight.byteCount > 0 || s.hasBacklog() && !s.hasSendableBytes(StreamCount):
		return flight.sentAt + flight.getProbeTimeout()
	default:
		return (flight.sentAt + keepAliveInterval).Truncate(keepAliveInterval / 5)
	}
}

func (s *Session) prepareProbe() {
	s.flight.isProbing = s.flight.isProbing || s.flight.byteCount > 0
	for index := range s.outbound {
		oldest := s.outbound[index].getFirstUnacked()
		s.outbound[index].lost.addSpan(span{oldest.start, min(oldest.end, oldest.start+basePacketBytes/2)})
	}
}

func (s *Session) buildPacket(now time.Duration, buffer []byte, packetBytes, streamCount int, hasPing bool) []byte {
	start, record := len(buffer), sentPacket{}
	buffer = s.cipher.appendHeader(buffer, s.nextNumber)
	if s.acks.deadline != never {
		buffer, record.ackedBelow = s.appendAck(now, buffer), s.acks.next
	}
	hasData := s.hasSendableBytes(streamCount)
	if hasPing || hasData && s.unrequestedBytes >= min(s.controller.GetWindowBytes()/4, maxUnrequestedBytes) {
		buffer, s.unrequestedBytes = appendFrameHeader(buffer, framePing), 0
	}
	order := [StreamCount]int{0, 1, 2}
	if s.nextNumber%lastStreamInterval == 0 {
		order = [StreamCount]int{0, 2, 1}
	}
	for rank, count := 0, 0; rank < streamCount && count < len(record.contents); {
		var taken span
		if buffer, taken = s.appendData(now, buffer, order[rank], start+packetBytes-tagBytes); taken == (span{}) {
			rank++
		} else {
			record.contents[count] = streamSpan{taken, order[rank]}
			count++
		}
	}
	if !s.flight.isConfirmed { // A path that passes only small packets must not be confirmed.
		buffer = appendPadding(buffer, start+basePacketBytes-tagBytes)
	}
	if buffer = s.cipher.sealPacket(buffer, start, s.nextNumber); hasData || hasPing {
		record.state, record.byteCount = stateInFlight, len(buffer)-start
		record.Packet = s.controller.RecordSend(now, record.byteCount, s.flight.byteCount)
		s.unrequestedBytes += record.byteCount
		s.flight.byteCount += record.byteCount
		s.flight.sentAt = now
		s.flight.addPacket(s.nextNumber, record)
	}
	s.nextNumber++
	return buffer
}

// appendData appends a frame of one stream, up to a length of limit for the buffer.
func (s *Session) appendData(now time.Duration, buffer []byte, index, limit int) ([]byte, span) {
	stream, start := &s.outbound[index], len(buffer)
	next := stream.getNextSpan()
	if next.start >= next.end || limit-start <= maxDataHeaderBytes {
		return buffer, span{}
	}
	if index == 0 && next.start == stream.sent {
		s.scheduleRepeat(now, streamSpan{next, index})
	}
	buffer = wire.AppendVarints(appendFrameHeader(buffer, frameData), uint64(index), next.start)
	next.end = min(next.end, next.start+uint64(limit-len(buffer)))
	return finishFrame(stream.appendSpan(buffer, next), start), next
}
