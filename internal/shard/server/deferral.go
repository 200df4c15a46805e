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
	deferralInterval = 40 * time.Millisecond
	// On board, a command waits long enough to join the link's next save.
	onBoardDeferralInterval = 150 * time.Millisecond
)

// mayDefer reports whether no client or radio waits for the command.
func (r *replica) mayDefer(command *custody.Command, payloadBytes int) bool {
	if !r.host.isDeferrable(command) || !r.IsServing() {
		return false
	}
	switch stream := r.machine.GetStream(command.Stream); {
	case command.SaveReports != nil:
		return !slices.ContainsFunc(command.SaveReports.Reports, func(report custody.PeerReport) bool {
			known := r.machine.GetStream(fleet.StreamID{Spacecraft: command.Stream.Spacecraft, Number: report.Number})
			return known == nil || report.End != known.In.PeerEnd || report.Stop != known.Out.Stop
		})
	case stream == nil:
		return false
	case command.Merge != nil, command.SaveDeadlines != nil:
		return true
	case command.Release != nil:
		return stream.Out.SendLimit >= admission.SmallStreamBytes && command.Release.Limit < stream.Out.Saved
	case command.Receive != nil:
		return command.Receive.Offset >= admission.SmallStreamBytes && command.Receive.Offset+uint64(payloadBytes) < stream.In.PeerSaved
	case command.RaiseReadLimit != 0:
		return stream.In.Saved >= admission.SmallStreamBytes && command.RaiseReadLimit < stream.In.PeerSaved
	default:
		return command.MarkDelivered != nil && max(stream.In.Saved, command.MarkDelivered.Offset) < stream.In.PeerSaved
	}
}
