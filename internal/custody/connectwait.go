package custody

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file tells the spacecraft when each wait for an earlier stream ends, so that it needs no later report if that stream never arrives.

const (
	// MaxExpiryCount is reached only by that many predecessors, each with an earlier deadline than the one before it. Further ones share the last entry.
	MaxExpiryCount = 3
	// maxSpanCount bounds the work for one report.
	maxSpanCount = 64
)

// PredecessorExpiry replaces the stream for which another waits with After, which may be 0. Neither that stream nor any between it and After can be connected after Deadline.
type PredecessorExpiry struct {
	Deadline fleet.Time `cbor:",omitempty"`
	After    uint64     `cbor:",omitempty"`
}

// ConnectWait is what a spacecraft needs, beside Report.After, to decide when it connects a stream.
type ConnectWait struct {
	// Expiries apply to Report.After in turn. Their deadlines ascend, are multiples of DeadlineResolution, and precede the stream's ConnectDeadline. Unused ones are zero.
	Expiries [MaxExpiryCount]PredecessorExpiry `cbor:",omitzero"`
	// Dependency, unless 0, must be delivered first. The streams of one class that name it connect in the order of OrderPosition, which is as in Stream.
	Dependency, OrderPosition uint64 `cbor:",omitempty"`
	IsDependencyDelivered     bool   `cbor:",omitempty"`
}

// expiresBy reports, on the ground, whether no spacecraft can connect the stream after deadline. A first byte would raise its ConnectDeadline.
func (s *Stream) expiresBy(deadline fleet.Time) bool {
	return s.Spec.ConnectDeadline <= deadline && (s.Out.Saved > 0 || s.Out.End != EndNone)
}

func (s *Stream) getSpanStart() uint64 { return cmp.Or(s.OrderSpanStart, s.GetOrderPosition()) }

// fixPosition lets later streams name stream as a predecessor. All earlier streams of its class must have a fixed position.
func (t *transaction) fixPosition(stream *Stream) {
	if stream.hasFixedPosition() {
		return
	}
	stream.Spec.ConnectDeadline = max(stream.Spec.ConnectDeadline, stream.Out.getDeadline())
	class := t.buildOrderKey(stream).class
	stream.OrderSpanStart = stream.GetOrderPosition()
	for earlier := t.findPredecessor(stream); earlier != nil && earlier.expiresBy(stream.Spec.ConnectDeadline); earlier = t.queue.findFixedStreamBefore(class, stream.OrderSpanStart) {
		stream.OrderSpanStart = earlier.getSpanStart()
	}
}

// addConnectWait sets After and Wait in the ground's report on a stream that may not be connected yet.
func (m *Machine) addConnectWait(stream *Stream, report *Report) {
	if m.isOnBoard || stream.isConnected() {
		return
	}
	if wait := &report.Wait; stream.GetOrderDependency() != 0 {
		wait.Dependency, wait.OrderPosition, wait.IsDependencyDelivered = stream.GetOrderDependency(), stream.OrderPosition, stream.Dependency == 0
	}
	earlier, expiries := m.findPredecessor(stream), report.Wait.Expiries[:0]
	report.After = earlier.getNumber()
	latestDeadline := (stream.Spec.ConnectDeadline - 1) / fleet.Time(DeadlineResolution) * fleet.Time(DeadlineResolution)
	for spanCount := 0; spanCount < maxSpanCount && earlier != nil && earlier.expiresBy(latestDeadline); spanCount++ {
		deadline := ((earlier.Spec.ConnectDeadline-1)/fleet.Time(DeadlineResolution) + 1) * fleet.Time(DeadlineResolution)
		if count := len(expiries); count == 0 || count < MaxExpiryCount && deadline > expiries[count-1].Deadline {
			expiries = expiries[:count+1]
		}
		earlier = m.queues[stream.ID.Spacecraft].findFixedStreamBefore(m.buildOrderKey(stream).class, earlier.getSpanStart())
		last := &expiries[len(expiries)-1]
		*last = PredecessorExpiry{max(last.Deadline, deadline), earlier.getNumber()}
	}
}

// applyConnectWait is the spacecraft's part of addConnectWait.
func (t *transaction) applyConnectWait(stream *Stream, report *Report) {
	stream.ConnectAfter, stream.ConnectExpiries = report.After, nil
	for _, expiry := range report.Wait.Expiries {
		if expiry.Deadline != 0 {
			stream.ConnectExpiries = append(stream.ConnectExpiries, expiry)
		}
	}
	if wait := &report.Wait; wait.Dependency != 0 && stream.GetOrderDependency() == 0 {
		stream.Dependency, stream.IsDependencyReleased, stream.OrderPosition = wait.Dependency, true, wait.OrderPosition
	}
	if dependency := t.queue.streams[stream.Dependency]; stream.Dependency != 0 && (report.Wait.IsDependencyDelivered || dependency != nil && dependency.isDeliveredOnBoard()) {
		t.resolveDependency(stream, dependencyOutcome{IsDelivered: true})
	}
}
