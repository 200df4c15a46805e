package custody

// maxResolvedDependents bounds the dependents that one command resolves. The replay of a log depends on it.
const maxResolvedDependents = 256

// dependencyOutcome is the outcome of stream Number, for its dependents from NextSequence on. That stream may be archived before they are resolved.
type dependencyOutcome struct {
	Number, NextSequence uint64
	IsDelivered          bool
}

// satisfiesDependents requires a complete upload: release 0.1 counted the prefix of an aborted one as delivered.
func (s *Stream) satisfiesDependents() bool {
	return s.State == StateDelivered && s.Out.End != EndReset
}

// HasUnresolvedDependents reports whether an Expire command is due, to resolve the remaining dependents of an outcome.
func (q *Queue) HasUnresolvedDependents() bool { return len(q.pendingOutcomes) > 0 }

func (q *Queue) findNextDependent(outcome dependencyOutcome) (stream *Stream) {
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
		outcome.NextSequence = stream.Sequence + 1
		t.updateStream(stream, func() { t.resolveDependency(stream, outcome.IsDelivered) })
	}
}

func (t *transaction) resumeDependents() {
	outcomes := t.queue.pendingOutcomes
	t.queue.pendingOutcomes = nil
	for _, outcome := range outcomes {
		t.resolveDependents(outcome)
	}
}

func (t *transaction) resolveDependency(stream *Stream, isDelivered bool) {
	if isDelivered {
		stream.Dependency = 0
	} else {
		t.cutOutbound(stream, StateFailed, "dependency_not_delivered")
	}
}
