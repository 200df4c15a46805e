package udpsession

import "time"

func (s *Session) receiveAck(now time.Duration, body []byte) error {
	flight, frame := &s.flight, &s.flight.frame
	if err := frame.decodeBody(body, s.nextNumber); err != nil {
		return err
	}
	var newest *sentPacket
	for _, received := range frame.received {
		for gap := flight.acked.findGap(received); gap.start < gap.end; gap = flight.acked.findGap(span{gap.end, received.end}) {
			for index := flight.findIndex(gap.start); index < len(flight.packets) && flight.packets[index].number < gap.end; index++ {
				newest = &flight.packets[index]
				s.markDelivered(now, newest)
			}
		}
		if len(flight.packets) > 0 {
			flight.acked.addSpan(span{max(received.start, flight.packets[0].number), received.end})
		}
	}
	for index := range s.outbound {
		s.outbound[index].limit = max(s.outbound[index].limit, frame.limits[index])
		s.outbound[index].freeAckedChunks()
	}
	if newest == nil {
		return nil
	}
	var sample time.Duration
	if flight.ackedAt, flight.isProbing = now, false; newest.number >= flight.ackedBelow {
		flight.ackedBelow, flight.latestFlightTime = newest.number+1, now-newest.SentAt
		// The delay refers to the highest packet, which may be one that elicited no acknowledgement.
		if flight.ackedBelow == frame.received[len(frame.received)-1].end && flight.latestFlightTime > frame.delay {
			flight.minFlightTime = min(flight.minFlightTime, flight.latestFlightTime)
			sample = max(flight.latestFlightTime-frame.delay, flight.minFlightTime)
			flight.addRoundTrip(sample)
		}
	}
	if !flight.isConfirmed {
		s.confirmPath(now)
	}
	s.detectLoss(now)
	s.controller.UpdateModel(now, sample, flight.byteCount)
	return nil
}

// confirmPath forgets the probes that were sent while the path was blocked.
func (s *Session) confirmPath(now time.Duration) {
	flight := &s.flight
	for ; len(flight.packets) > 0 && flight.packets[0].state == stateInFlight; flight.packets = flight.packets[1:] {
		flight.byteCount -= flight.packets[0].byteCount
	}
	flight.isConfirmed, s.size.probeAt = true, now
}

func (s *Session) markDelivered(now time.Duration, packet *sentPacket) {
	switch flight := &s.flight; packet.state {
	case stateInFlight:
		flight.byteCount -= packet.byteCount
		flight.loss.totalCount++
		s.controller.RecordDelivery(now, packet.Packet, packet.byteCount)
	case stateLost:
		flight.loss.lostCount--
		lateness := now - packet.SentAt - s.controller.GetMinRoundTrip()
		flight.reorderWindow = min(max(flight.reorderWindow, lateness), flight.roundTrip)
		s.controller.RecordDelivery(now, packet.Packet, packet.byteCount)
	}
	packet.state = stateAcked
	for _, delivered := range packet.contents {
		s.outbound[delivered.stream].acked.addSpan(delivered.span)
	}
	if packet.ackedBelow > 0 {
		// The highest number stays, because an acknowledgement's delay refers to it.
		s.acks.received.removeBelow(packet.ackedBelow - 1)
	}
	if s.size.recordDelivery(packet) {
		s.controller.SetPacketBytes(s.size.packetBytes)
	}
}

// detectLoss declares a packet lost when a later one was acknowledged, and the reorder window has passed (RFC 8985).
func (s *Session) detectLoss(now time.Duration) {
	flight := &s.flight
	timeout := flight.latestFlightTime + max(flight.reorderWindow, s.controller.GetMinRoundTrip()/16, timerGranularity)
	for flight.lossAt = never; flight.decidedCount < len(flight.packets); flight.decidedCount++ {
		packet := &flight.packets[flight.decidedCount]
		if packet.number >= flight.ackedBelow {
			break
		}
		if packet.state != stateInFlight {
			continue
		}
		if now < packet.SentAt+timeout {
			flight.lossAt = packet.SentAt + timeout
			break
		}
		s.markLost(now, packet)
	}
	for ; flight.decidedCount > 0 && (flight.packets[0].state == stateAcked || now-flight.packets[0].SentAt > 2*timeout); flight.decidedCount-- {
		flight.acked.removeBelow(flight.packets[0].number)
		flight.packets = flight.packets[1:]
	}
	if flight.loss.finishPeriod(now) {
		flight.reorderWindow -= flight.reorderWindow / 4
	}
}

func (s *Session) markLost(now time.Duration, packet *sentPacket) {
	packet.state = stateLost
	s.flight.byteCount -= packet.byteCount
	s.flight.loss.lostCount++
	s.flight.loss.totalCount++
	s.controller.RecordLoss(packet.Packet, packet.byteCount)
	for _, lost := range packet.contents {
		if s.outbound[lost.stream].lost.addSpan(lost.span); !s.isSaturated(now) {
			s.scheduleRepeat(now, lost)
		}
	}
	if s.size.recordLoss(now, packet) {
		s.controller.SetPacketBytes(s.size.packetBytes)
	}
}
