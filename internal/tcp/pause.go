package tcp

// PauseSenders advertises a zero window on the flows of packets, which have one source and have not been passed to Input.
// It returns the flows that it has paused. A window reopens with the flow's next ACK or Commit, and bytes
// within the earlier window are still accepted (RFC 9293, section 3.8.6).
func (s *Stack) PauseSenders(packets [][]byte) (paused []Flow) {
	var replies [][]byte
	for _, packet := range packets {
		var inbound segment
		if !inbound.parsePacket(packet, !s.config.IsInputAuthenticated) {
			continue
		}
		flow := inbound.getInboundFlow()
		if conn := s.findConn(flow); conn != nil {
			conn.runStep(func(m *machine) {
				if m.phase == phaseOpen && !m.mayCompleteHandshake() && m.receiver.finOffset == noFIN {
					ack := m.buildSocketACK()
					ack.window, m.receiver.advertisedEnd = 0, m.receiver.acked
					replies, paused = append(replies, ack.encodePacket()), append(paused, flow)
				}
			})
		}
	}
	if len(replies) > 0 {
		s.config.Output(replies)
	}
	return paused
}
