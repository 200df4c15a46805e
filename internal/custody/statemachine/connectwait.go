package statemachine

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file tells the spacecraft when each wait for an earlier stream ends, so that it needs no later report if that stream never arrives.

// maxSpanCount bounds the work for one report.
const maxSpanCount = 64

// expiresBy reports, on the ground, whether no spacecraft can connect the stream after deadline. A first byte would raise its ConnectDeadline.
func expiresBy(s *custody.Stream, deadline fleet.Time) bool {
	return s.Spec.ConnectDeadline <= deadline && (s.Out.Saved > 0 || s.Out.End != custody.EndNone)
}

func getSpanStart(s *custody.Stream) uint64 { return cmp.Or(s.OrderSpanStart, s.GetOrderPosition()) }

// fixPosition lets later streams name stream as a predecessor. All earlier streams of its class must have a fixed position.
func (t *transaction) fixPosition(stream *custody.Stream) {
	if hasFixedPosition(stream) {
		return
	}
	stream.Spec.ConnectDeadline = max(stream.Spec.ConnectDeadline, stream.Out.GetDeadline())
	class := t.buildOrderKey(stream).class
	stream.OrderSpanStart = stream.GetOrderPosition()
	for earlier := t.findPredecessor(stream); earlier != nil && expiresBy(earlier, stream.Spec.ConnectDeadline); earlier = t.queue.findFixedStreamBefore(class, stream.OrderSpanStart) {
		stream.OrderSpanStart = getSpanStart(earlier)
	}
}

// addConnectWait sets After and Wait in the ground's report on a stream that may not be connected yet.
func (m *Machine) addConnectWait(stream *custody.Stream, report *custody.Report) {
	if m.isOnBoard || isConnected(stream) {
		return
	}
	if wait := &report.Wait; stream.GetOrderDependency() != 0 {
		wait.Dependency, wait.OrderPosition, wait.IsDependencyDelivered = stream.GetOrderDependency(), stream.OrderPosition, stream.Dependency == 0
	}
	earlier, expiries := m.findPredecessor(stream), report.Wait.Expiries[:0]
	report.After = getNumber(earlier)
	latestDeadline := (stream.Spec.ConnectDeadline - 1) / fleet.Time(custody.DeadlineResolution) * fleet.Time(custody.DeadlineResolution)
	for spanCount := 0; spanCount < maxSpanCount && earlier != nil && expiresBy(earlier, latestDeadline); spanCount++ {
		deadline := ((earlier.Spec.ConnectDeadline-1)/fleet.Time(custody.DeadlineResolution) + 1) * fleet.Time(custody.DeadlineResolution)
		if count := len(expiries); count == 0 || count < custody.MaxExpiryCount && deadline > expiries[count-1].Deadline {
			expiries = expiries[:count+1]
		}
		earlier = m.queues.Get(stream.ID.Spacecraft).findFixedStreamBefore(m.buildOrderKey(stream).class, getSpanStart(earlier))
		last := &expiries[len(expiries)-1]
		*last = custody.PredecessorExpiry{Deadline: max(last.Deadline, deadline), After: getNumber(earlier)}
	}
}

// applyConnectWait is the spacecraft's part of addConnectWait.
func (t *transaction) applyConnectWait(stream *custody.Stream, report *custody.Report) {
	stream.ConnectAfter, stream.ConnectExpiries = report.After, nil
	for _, expiry := range report.Wait.Expiries {
		if expiry.Deadline != 0 {
			stream.ConnectExpiries = append(stream.ConnectExpiries, expiry)
		}
	}
	if wait := &report.Wait; wait.Dependency != 0 && stream.GetOrderDependency() == 0 {
		stream.Dependency, stream.IsDependencyReleased, stream.OrderPosition = wait.Dependency, true, wait.OrderPosition
	}
	if dependency := t.queue.streams.Get(stream.Dependency); stream.Dependency != 0 && (report.Wait.IsDependencyDelivered || dependency != nil && isDeliveredOnBoard(dependency)) {
		t.resolveDependency(stream, dependencyOutcome{IsDelivered: true})
	}
}
