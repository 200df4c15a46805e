package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// A dependent is released once its dependency is, up to the FIN. The spacecraft connects it once its own record or a report shows the delivery.

// maxResolvedDependents bounds the dependents that one command resolves. The replay of a log depends on it.
const maxResolvedDependents = 256

// dependencyOutcome is the outcome of stream Number, for its dependents from NextSequence on. That stream may be archived before they are resolved.
type dependencyOutcome struct {
	Number, NextSequence uint64
	IsDelivered          bool
	// IsPending says that the stream has no outcome yet, but that its dependents may be released.
	IsPending bool `cbor:",omitempty"`
}

// buildDependencyOutcome returns the zero value while the dependents of stream must remain as they are.
func (m *Machine) buildDependencyOutcome(stream *custody.Stream) dependencyOutcome {
	switch number := stream.ID.Number; {
	case m.isOnBoard && isDeliveredOnBoard(stream):
		return dependencyOutcome{Number: number, IsDelivered: true}
	case !m.isOnBoard && stream.State.IsOutcome():
		return dependencyOutcome{Number: number, IsDelivered: satisfiesDependents(stream)}
	case !m.isOnBoard && !stream.ID.IsFromSpace() && mayHaveSentFIN(stream) && (stream.Out.IsSending() || stream.HasEagerDependents && stream.Out.MaySend()):
		return dependencyOutcome{Number: number, IsPending: true}
	default:
		return dependencyOutcome{}
	}
}

// isDeliveredOnBoard reports whether the ground will call the stream delivered when it gets the spacecraft's report.
func isDeliveredOnBoard(s *custody.Stream) bool {
	in := &s.In
	if in.Stop == custody.StopNone || s.ID.IsFromSpace() || in.PeerEnd != custody.EndFIN || in.Delivered != in.PeerSaved {
		return false
	}
	ground := custody.Outbound{Buffer: custody.Buffer{Saved: in.PeerSaved, End: custody.EndFIN}, Delivered: in.Delivered, Stop: in.Stop}
	interpretStop(&ground, &custody.Report{Stop: in.Stop, StopDetail: in.StopDetail, Saved: s.Out.Saved, End: s.Out.End})
	resolveDeferredStop(&ground)
	return ground.Stop == custody.StopComplete
}

// satisfiesDependents requires a complete upload: release 0.1 counted the prefix of an aborted one as delivered.
func satisfiesDependents(s *custody.Stream) bool {
	return s.State == custody.StateDelivered && s.Out.End != custody.EndReset
}

// HasUnresolvedDependents reports whether an Expire command is due, to resolve the remaining dependents of an outcome.
func (q *Queue) HasUnresolvedDependents() bool { return len(q.pendingOutcomes) > 0 }

func (q *Queue) findNextDependent(outcome dependencyOutcome) (stream *custody.Stream) {
	q.index.dependents.AscendRange(indexEntry{key: outcome.Number, sequence: outcome.NextSequence}, indexEntry{key: outcome.Number + 1}, func(entry indexEntry) bool {
		stream = entry.stream
		return false
	})
	return stream
}

func (t *transaction) resolveDependents(outcome dependencyOutcome) {
	for stream := t.queue.findNextDependent(outcome); stream != nil; stream = t.queue.findNextDependent(outcome) {
		if t.resolvedDependentCount >= maxResolvedDependents {
			t.queue.pendingOutcomes = append(t.queue.pendingOutcomes, outcome)
			return
		}
		t.resolvedDependentCount++
		outcome.NextSequence = getUseSequence(stream) + 1
		t.updateStream(stream, func() { t.resolveDependency(stream, outcome) })
	}
}

func (t *transaction) resumeDependents() {
	outcomes := t.queue.pendingOutcomes
	t.queue.pendingOutcomes = nil
	for _, outcome := range outcomes {
		t.resolveDependents(outcome)
	}
}

func (t *transaction) resolveDependency(stream *custody.Stream, outcome dependencyOutcome) {
	switch {
	case outcome.IsDelivered:
		stream.Dependency, stream.DeliveredDependency = 0, stream.Dependency
	case outcome.IsPending:
		stream.IsDependencyReleased = true
	case outcome.Number != 0:
		t.cutOutbound(stream, custody.StateFailed, "dependency_not_delivered")
	}
}
