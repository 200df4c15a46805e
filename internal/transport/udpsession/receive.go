package udpsession

import (
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// maxAckDelay applies unless the sender requests an acknowledgement, or packets arrive out of order.
const maxAckDelay = 20 * time.Millisecond

// Deadlines that need no precision are multiples of wakeupInterval, so that the sessions of a process share their wakeups.
const wakeupInterval = 8 * time.Millisecond

// A probe with bytes that had already arrived shows that acknowledgements are being lost. It gets ackCopyCount
// further ones, which are about its own size together, so that a run of losses does not last for many probes.
const ackCopyCount = 15

// ackScheduler records the packet numbers to acknowledge.
type ackScheduler struct {
	received spanSet
	// next follows the highest number received, which arrived at highestAt.
	next                uint64
	highestAt, deadline time.Duration
	// copyCount is the number of times that the next acknowledgement is repeated.
	copyCount int
}

// recordPacket schedules an acknowledgement within delay, which is never for a packet that needs none.
func (a *ackScheduler) recordPacket(now time.Duration, number uint64, delay time.Duration) {
	if a.received.addSpan(span{number, number + 1}); len(a.received) > maxAckSpanCount {
		a.received = a.received[1:]
	}
	if delay != never {
		if number != a.next {
			delay = 0
		}
		a.deadline = min(a.deadline, (now + delay).Truncate(wakeupInterval))
	}
	if number >= a.next {
		a.next, a.highestAt = number+1, now
	}
}

// ScheduleRead follows each read of the socket, and returns the time until which further packets may wait there. A bottleneck
// delivers a burst packet by packet, and a wakeup costs more than 30 packets do. The wait is at most an eighth of the round trip.
func (s *Session) ScheduleRead(now time.Duration) time.Duration {
	rate := initialRate
	for index := range s.inbound {
		rate = max(rate, s.inbound[index].rate)
	}
	// The peer's pacing rate can be almost three times its delivery rate.
	limit := min(s.controller.GetMinRoundTrip()/8, time.Duration(float64(s.config.BufferBytes)/(4*rate)*float64(time.Second)))
	isInBurst := s.isInBurst
	s.isInBurst = false
	for interval := wakeupInterval; isInBurst && interval >= timerGranularity; interval /= 2 {
		if interval <= limit {
			return now.Truncate(interval) + interval
		}
	}
	return now
}

// ReceivePacket handles a packet, which it overwrites. now is the time of its arrival, which may precede that of other calls.
// It ignores one that is not authentic, and a replay delivers nothing twice.
// isNewest says that the packet's source is the peer's current address. An error is the peer's violation of the protocol, and ends the session.
func (s *Session) ReceivePacket(now time.Duration, packet []byte) (isNewest bool, err error) {
	number, frames, isAuthentic := s.cipher.openPacket(packet)
	if !isAuthentic {
		return false, nil
	}
	s.isInBurst = len(packet) >= basePacketBytes && s.flight.isConfirmed
	isNewest, isAccepted, ackDelay := number >= s.acks.next, true, never
	for len(frames) > 0 && isAccepted {
		kind, body, remainder, err := cutFrame(frames)
		switch frames = remainder; kind {
		case framePing:
			ackDelay = 0
		case frameAck:
			err = s.receiveAck(now, body)
		case frameData:
			isAccepted, err = s.receiveData(body, isNewest && ackDelay == 0 && len(packet) <= basePacketBytes)
			ackDelay = min(ackDelay, maxAckDelay)
		}
		if err != nil {
			return false, fmt.Errorf("packet %d: %w", number, err)
		}
	}
	if isAccepted {
		s.acks.recordPacket(now, number, ackDelay)
	}
	return isNewest, nil
}

func (s *Session) receiveData(body []byte, isProbe bool) (isAccepted bool, err error) {
	reader := wire.NewUnversionedReader(body)
	index, offset := int(reader.ReadVarint(StreamCount-1)), reader.ReadVarint(maxValue)
	data, err := reader.GetRemainder()
	if err != nil {
		return false, err
	}
	stream := &s.inbound[index]
	if end := offset + uint64(len(data)); end > stream.limit {
		return false, fmt.Errorf("data of stream %d ends at offset %d, expected at most %d", index, end, stream.limit)
	}
	if isProbe && offset < stream.delivered {
		s.acks.copyCount = ackCopyCount
	}
	isAccepted = stream.receiveData(offset, data, func(ordered []byte) { s.config.Receive(index, ordered) })
	if stream.needsCredit() {
		s.acks.deadline = 0
	}
	return isAccepted, nil
}

func (s *Session) appendAck(now time.Duration, buffer []byte) []byte {
	frame := ackFrame{delay: now - s.acks.highestAt, received: s.acks.received}
	for index := range s.inbound {
		if !s.isPaused {
			s.inbound[index].extendCredit(now, s.flight.roundTrip, s.config.BufferBytes)
		}
		frame.limits[index] = s.inbound[index].limit
	}
	if s.acks.deadline = never; s.acks.copyCount > 0 {
		s.acks.deadline, s.acks.copyCount = now, s.acks.copyCount-1
	}
	return frame.appendTo(buffer)
}
