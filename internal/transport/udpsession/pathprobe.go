package udpsession

// AppendPathProbe appends a packet that has only a ping, and returns its number. Congestion control and loss recovery ignore it.
func (s *Session) AppendPathProbe(buffer []byte) (packets []byte, number uint64) {
	number = s.nextNumber
	s.nextNumber++
	return s.cipher.sealPacket(appendFrameHeader(s.cipher.appendHeader(buffer, number), framePing), len(buffer), number), number
}

// IsInLastAck reports whether the acknowledgement that was received last includes the packet number.
func (s *Session) IsInLastAck(number uint64) bool {
	gap := s.flight.frame.received.findGap(span{number, number + 1})
	return gap.start == gap.end
}

// ResendFlight follows a change of the peer's address. It sends the unacknowledged bytes again at once,
// because the old address has lost them, which acknowledgements would show only a round trip later.
func (s *Session) ResendFlight() {
	for index := s.flight.decidedCount; index < len(s.flight.packets); index++ {
		if packet := &s.flight.packets[index]; packet.state == stateInFlight {
			packet.state, s.flight.byteCount = stateMisaddressed, s.flight.byteCount-packet.byteCount
			for _, content := range packet.contents {
				s.outbound[content.stream].lost.addSpan(content.span)
			}
		}
	}
}
