package relay

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
)

// This file completes a revocation for the segments that have left the spool for the hop.

// maxRadioQueueTime is the most airtime that the pacer queues at the radio, apart from one frame.
const maxRadioQueueTime = 300 * time.Millisecond

// hopRevocations describes one dialer.
type hopRevocations struct {
	// streamEnds has the end of the last segment of each stream.
	streamEnds map[uint64]hop.Position
	// pending has the revocations whose segments the hop can still deliver, oldest first.
	pending []pendingRevocation
}

type pendingRevocation struct {
	updateNumber uint64
	end          hop.Position
}

func (r *Relay) revokeStream(stream, updateNumber uint64) {
	r.spool.Revoke(stream)
	if end, wasSent := r.revocations.streamEnds[stream]; wasSent {
		r.dialer.Preempt() // A repeat of the stream may be in progress.
		delete(r.revocations.streamEnds, stream)
		r.revocations.pending = append(r.revocations.pending, pendingRevocation{updateNumber, end})
	}
}

// settleRevocations returns segmentcache.Status.UnsettledCount. A hop cannot take a segment back, so a silent one is closed before it can repair that.
func (r *Relay) settleRevocations(now time.Duration) (unsettledCount uint64) {
	if len(r.revocations.pending) == 0 {
		return 0
	}
	settled := r.dialer.GetSettledPosition()
	if r.revocations.pending = slices.DeleteFunc(r.revocations.pending, func(revocation pendingRevocation) bool { return !revocation.end.IsAfter(settled) }); len(r.revocations.pending) == 0 {
		return 0
	}
	if r.dialer.IsPeerSilent(now - maxRadioQueueTime - r.conditions.Rates.Send.ComputeTime(fleet.MaxFrameBytes)) {
		r.closeHop()
		return 0
	}
	return r.leader.status.UpdateCount - r.revocations.pending[0].updateNumber
}
