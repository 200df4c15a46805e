package server

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A commit costs wakeups, messages and an fsync on three gateways, whatever its size.
// Commands that only advance a long transfer therefore wait, and commit together for all shards.

const (
	// On board, a command waits long enough to join the link's next save.
	onBoardDeferralInterval = 150 * time.Millisecond
)

// mayDefer reports whether no client or radio waits for the command.
func (r *replica) mayDefer(command *custody.Command, bodyBytes int) bool {
	if !r.host.isDeferrable(command) || !r.IsServing() {
		return false
	}
	if save := custody.GetOperation[custody.SaveReports](command); save != nil {
		return !slices.ContainsFunc(save.Reports, func(report custody.PeerReport) bool {
			known := r.machine.GetStream(fleet.StreamID{Spacecraft: command.Stream.Spacecraft, Number: report.Number})
			return known == nil || report.End != known.In.PeerEnd || report.Stop != known.Out.Stop && !report.IsPartial
		})
	}
	stream := r.machine.GetStream(command.Stream)
	if stream == nil {
		return false
	}
	switch operation := command.Operation.(type) {
	case *custody.Merge, *custody.SaveDeadlines, *custody.SetCarrier:
		return true
	case *custody.Release:
		return stream.Out.SendLimit >= admission.SmallStreamBytes && operation.Limit < stream.Out.Saved
	case *custody.Receive:
		return operation.Offset >= admission.SmallStreamBytes && operation.Offset+uint64(bodyBytes) < stream.In.PeerSaved
	case *custody.RaiseReadLimit:
		return stream.In.Saved >= admission.SmallStreamBytes && operation.Limit < stream.In.PeerSaved
	case *custody.MarkDelivered:
		return max(stream.In.Saved, operation.Offset) < stream.In.PeerSaved
	default:
		return false
	}
}
