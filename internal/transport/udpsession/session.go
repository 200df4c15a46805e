// Package udpsession carries reliable, prioritized byte streams in encrypted datagrams. It has no I/O:
// the caller passes in packets and the time, and transmits what AppendPacket and AppendSizeProbe return.
//
// Streams share one congestion controller, but loss in one never delays another. The peers have
// authenticated each other beforehand, and share a fresh secret. docs/internals/node-connections.md gives the format.
//
// A Session is not safe for concurrent use.
package udpsession

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/congestion"
)

// StreamCount is the number of streams in each direction. Stream 0 has the highest priority.
const StreamCount = 3

const (
	// initialRate, 80 Mbit/s, lets a usual downlink start at full rate on a connection that was idle.
	initialRate = 10e6
	never       = time.Duration(math.MaxInt64)
)

// Config describes one end of a session.
type Config struct {
	// Secret is the same at both ends, and is used for no other session.
	Secret   [32]byte
	IsDialer bool
	// RoundTrip is an estimate that applies until the first sample.
	RoundTrip time.Duration
	// BufferBytes is how much data the socket can hold. It is a stream's credit on a short path, where a burst outruns the reader.
	BufferBytes int
	// Receive takes a stream's next bytes, which are valid only during the call.
	Receive func(stream int, data []byte)
}

// Status is what a session has measured.
type Status struct {
	// InFlightBytes are neither acknowledged nor lost.
	InFlightBytes int
	// IsConfirmed says that packets have passed in both directions.
	IsConfirmed bool
	// Silence is the time since the last acknowledgement, without that in which this process was late to probe.
	Silence                 time.Duration
	RoundTrip, MinRoundTrip time.Duration
	Loss, Rate              float64
	IsSaturated             bool
	// Capacity is Rate if that fills the path, and otherwise 0.
	Capacity float64
}

// Session is one end of a connection.
type Session struct {
	config     Config
	cipher     packetCipher
	controller *congestion.Controller
	outbound   [StreamCount]sendStream
	inbound    [StreamCount]receiveStream
	acks       ackScheduler
	flight     flight
	size       sizeDiscovery
	// probedOffset follows the bytes of stream 0 that AppendPathProbe has copied.
	probedOffset uint64
	// resends is sorted by time.
	resends []scheduledResend

	nextNumber uint64
	// unrequestedBytes were sent since the last request for an immediate acknowledgement.
	unrequestedBytes int
	// repeatAt is the time of sendStream.startRepeats.
	repeatAt time.Duration
	// drainedAt is the last time at which no stream had unsent bytes.
	drainedAt time.Duration
	isPaused  bool
	// isInBurst says that the last packet since ScheduleRead was large, so more are likely to follow.
	isInBurst bool
}

// NewSession returns a session, which starts by probing the path.
func NewSession(now time.Duration, config Config) *Session {
	return &Session{
		config: config, cipher: newPacketCipher(config.Secret, config.IsDialer),
		controller: congestion.New(congestion.Config{PacketBytes: basePacketBytes, InitialRate: initialRate}),
		acks:       ackScheduler{deadline: never}, flight: newFlight(now, config.RoundTrip),
		size:     sizeDiscovery{packetBytes: basePacketBytes, probeAt: never},
		repeatAt: never, drainedAt: now,
	}
}

// GetID returns the value of ParseID for the session's packets.
func (s *Session) GetID() ID { return s.cipher.id }

// SetPeerBufferBytes fits bursts to the peer's Config.BufferBytes. Deadlines can then be less than a millisecond apart.
func (s *Session) SetPeerBufferBytes(byteCount int) { s.controller.LimitBursts(byteCount / 4) }

// SuggestCapacity passes on the Status.Capacity of a session that is likely to share this one's bottleneck.
func (s *Session) SuggestCapacity(now time.Duration, rate float64) {
	s.controller.SuggestCapacity(now, rate)
}

// GetPacketBytes returns the size of a full packet.
func (s *Session) GetPacketBytes() int { return s.size.packetBytes }

// WriteStream appends data to a stream without copying it. The caller must not modify data afterwards.
func (s *Session) WriteStream(now time.Duration, stream int, data []byte) {
	if !s.hasBacklog() {
		s.drainedAt = now
	}
	s.outbound[stream].appendData(data)
}

// CountUnsentBytes returns how much of a stream awaits its first transmission.
func (s *Session) CountUnsentBytes(stream int) int {
	return int(s.outbound[stream].end - s.outbound[stream].sent)
}

// hasBacklog reports whether any bytes await their first or a further transmission.
func (s *Session) hasBacklog() bool {
	for stream := range StreamCount {
		if s.CountUnsentBytes(stream) > 0 {
			return true
		}
	}
	return s.hasSendableBytes(StreamCount)
}

// SetPaused stops or resumes giving the peer credit. Bytes that already have credit still arrive.
func (s *Session) SetPaused(isPaused bool) {
	if s.isPaused && !isPaused {
		s.acks.deadline = 0
	}
	s.isPaused = isPaused
}

// GetDeadline returns the time at which AppendPacket and AppendSizeProbe must be called again.
func (s *Session) GetDeadline(now time.Duration) time.Duration {
	deadline := min(s.acks.deadline, s.flight.lossAt, s.getProbeTime(), s.repeatAt, s.size.probeAt, s.getResendTime())
	if s.hasSendableBytes(StreamCount) && s.flight.byteCount < s.controller.GetWindowBytes() {
		deadline = min(deadline, s.controller.GetSendTime(now))
	}
	return deadline
}

// GetStatus returns the session's measurements.
func (s *Session) GetStatus(now time.Duration) Status {
	return Status{
		IsConfirmed: s.flight.isConfirmed, Silence: max(min(now, s.getProbeTime())-s.flight.ackedAt, 0),
		RoundTrip: s.flight.roundTrip, MinRoundTrip: s.controller.GetMinRoundTrip(),
		Loss: s.flight.loss.getFraction(), Rate: s.controller.GetDeliveryRate(),
		IsSaturated: s.isSaturated(now), Capacity: s.controller.GetCapacity(now), InFlightBytes: s.flight.byteCount,
	}
}

func (s *Session) isSaturated(now time.Duration) bool {
	return s.hasBacklog() && now-s.drainedAt > 3*s.flight.getProbeTimeout()
}
