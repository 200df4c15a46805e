package relay

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
)

// This file completes a recall for the segments that have left the spool for the hop.

// maxRadioQueueTime is the most airtime that the pacer queues at the radio, apart from one frame.
const maxRadioQueueTime = 300 * time.Millisecond

// hopRecalls describes one dialer.
type hopRecalls struct {
	// streamEnds has the end of the last segment of each stream.
	streamEnds map[uint64]hop.Position
	// pending has the recalls whose segments the hop can still deliver, oldest first.
	pending []pendingRecall
}

type pendingRecall struct {
	updateNumber uint64
	end          hop.Position
}

func (r *Relay) recallStream(stream, updateNumber uint64) {
	r.spool.Recall(stream)
	if end, wasSent := r.recalls.streamEnds[stream]; wasSent {
		r.dialer.Preempt() // A repeat of the stream may be in progress.
		delete(r.recalls.streamEnds, stream)
		r.recalls.pending = append(r.recalls.pending, pendingRecall{updateNumber, end})
	}
}

// settleRecalls returns spool.Status.UnsettledCount. A hop cannot take a segment back, so a silent one is closed before it can repair that.
func (r *Relay) settleRecalls(now time.Duration) (unsettledCount uint64) {
	if len(r.recalls.pending) == 0 {
		return 0
	}
	settled := r.dialer.GetSettledPosition()
	if r.recalls.pending = slices.DeleteFunc(r.recalls.pending, func(recall pendingRecall) bool { return !recall.end.IsAfter(settled) }); len(r.recalls.pending) == 0 {
		return 0
	}
	if r.dialer.IsPeerSilent(now - maxRadioQueueTime - r.conditions.Rates.Send.ComputeTime(fleet.MaxFrameBytes)) {
		r.closeHop()
		return 0
	}
	return r.leader.status.UpdateCount - r.recalls.pending[0].updateNumber
}
