package udpsession

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// resendSpeedup is how much faster than at first ResendFlight sends. The pacer alone would allow a burst, because a session that has not filled its path does not know the capacity.
const resendSpeedup = 4

// scheduledResend has the contents of a packet to the peer's former address.
type scheduledResend struct {
	dueAt    time.Duration
	contents [StreamCount]streamSpan
}

// AppendPathProbe appends a packet with a ping, and returns its number. Congestion control and loss recovery ignore it.
// It also has up to urgentBytes of stream 0 that are not acknowledged, and that no earlier probe has had.
func (s *Session) AppendPathProbe(buffer []byte, urgentBytes int) (packets []byte, number uint64) {
	start, urgent := len(buffer), &s.outbound[0]
	number, s.nextNumber = s.nextNumber, s.nextNumber+1
	buffer = appendFrameHeader(s.cipher.appendHeader(buffer, number), framePing)
	copied := urgent.acked.findGap(span{s.probedOffset, urgent.sent})
	limitBytes := min(urgentBytes, basePacketBytes-tagBytes-(len(buffer)-start)) - maxDataHeaderBytes
	if copied.end = min(copied.end, copied.start+uint64(max(limitBytes, 0))); copied.start < copied.end {
		frameStart := len(buffer)
		buffer = finishFrame(urgent.appendCopy(wire.AppendVarints(appendFrameHeader(buffer, frameData), 0, copied.start), copied), frameStart)
		s.probedOffset = copied.end
	}
	return s.cipher.sealPacket(buffer, start, number), number
}

// IsInLastAck reports whether the acknowledgement that was received last includes the packet number.
func (s *Session) IsInLastAck(number uint64) bool {
	gap := s.flight.frame.received.findGap(span{number, number + 1})
	return gap.start == gap.end
}

// ResendFlight follows a change of the peer's address. It starts to send the unacknowledged bytes again,
// because the old address has lost them, which acknowledgements would show only a round trip later.
func (s *Session) ResendFlight(now time.Duration) {
	firstSentAt := never
	for index := s.flight.decidedCount; index < len(s.flight.packets); index++ {
		if packet := &s.flight.packets[index]; packet.state == stateInFlight {
			packet.state, s.flight.byteCount, firstSentAt = stateMisaddressed, s.flight.byteCount-packet.byteCount, min(firstSentAt, packet.SentAt)
			s.resends = append(s.resends, scheduledResend{now + (packet.SentAt-firstSentAt)/resendSpeedup, packet.contents})
			for _, content := range packet.contents {
				if content.start < content.end {
					s.outbound[content.stream].scheduledCount++
				}
			}
		}
	}
	slices.SortStableFunc(s.resends, func(a, b scheduledResend) int { return cmp.Compare(a.dueAt, b.dueAt) })
}

func (s *Session) getResendTime() time.Duration {
	if len(s.resends) == 0 {
		return never
	}
	return s.resends[0].dueAt
}

func (s *Session) startDueResends(now time.Duration) {
	for now >= s.getResendTime() {
		for _, content := range s.resends[0].contents {
			if content.start < content.end {
				s.outbound[content.stream].lost.addSpan(content.span)
				s.outbound[content.stream].scheduledCount--
			}
		}
		if s.resends = s.resends[1:]; len(s.resends) == 0 {
			s.resends = nil
		}
	}
}
