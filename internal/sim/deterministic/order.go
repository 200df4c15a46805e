package deterministic

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file draws dependencies, and checks the order of connections.

// maxDependencyDistance keeps a dependency among the latest streams, which are probably pending.
const maxDependencyDistance = 4

// drawDependency returns an earlier stream from the ground to the same payload as started, or nil.
func (s *simulation) drawDependency(random randomSource, started *transfer) *transfer {
	candidates := slices.DeleteFunc(slices.Clone(s.workload.transfers), func(earlier *transfer) bool {
		return earlier.isFromSpace || earlier.request.PayloadAddress != started.request.PayloadAddress || earlier.opener.ackedBytes == 0 || earlier.id.Number == 0
	})
	if started.isFromSpace || len(candidates) == 0 || random.drawBool(0.6) {
		return nil
	}
	return drawElement(random, candidates[max(len(candidates)-maxDependencyDistance, 0):]...)
}

// recordAcceptance follows each handshake that a receiver completes.
func (s *simulation) recordAcceptance(accepted *transfer) {
	s.workload.acceptanceCount++
	accepted.acceptanceIndex = s.workload.acceptanceCount
	if dependency := accepted.dependency; dependency != nil {
		s.result.Counts["dependent connected"]++
		if dependency.acceptor == nil || max(dependency.acceptor.receivedBytes, dependency.earlierReceivedBytes) < dependency.opener.sendLength {
			s.reportViolation(PropertyOrder, "%s was connected before the delivery of its dependency, %s", accepted, dependency)
		}
	}
}

// checkOrder compares each connected stream with the delivered ones of its class that had saved a byte before it started.
func (s *simulation) checkOrder(outcomes map[fleet.StreamID]custody.Event) {
	// A client that resets its connection lowers the priority of its stream.
	isOrdered := func(t *transfer) bool {
		return !t.isFromSpace && t.acceptor != nil && t.opener.abortStop == custody.StopNone && !t.mayHaveLostState() && !s.mayHaveLostCommits(t)
	}
	for index, earlier := range s.workload.transfers {
		if !isOrdered(earlier) || earlier.savedAt == 0 || earlier.isCancelled || earlier.isRefusing || outcomes[earlier.id].Kind != custody.EventDelivered {
			continue
		}
		for _, later := range s.workload.transfers[index+1:] {
			if !isOrdered(later) || later.startedAt <= earlier.savedAt || !earlier.hasClassOf(later) || earlier.dependency != nil && earlier.dependency != later.dependency {
				continue
			}
			if s.result.Counts["ordered pair"]++; later.acceptanceIndex < earlier.acceptanceIndex {
				s.reportViolation(PropertyOrder, "%s was connected at %s, before %s at %s", later, later.acceptedAt, earlier, earlier.acceptedAt)
			}
		}
	}
}

func (t *transfer) hasClassOf(other *transfer) bool {
	own, others := &t.request, &other.request
	return own.DeviceAddress.Addr() == others.DeviceAddress.Addr() && own.PayloadAddress == others.PayloadAddress && *own.Priority == *others.Priority
}
