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
