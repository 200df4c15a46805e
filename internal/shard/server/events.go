package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (r *replica) handleListEvents(call *rpc.Incoming[protocol.EventsRequest, []protocol.EventPage]) {
	request, after, recent := call.Request, call.Request.After[r.id], r.machine.GetRecentHistory()
	override := r.machine.GetOverrideEvent()
	readPage := func(reader history.Reader) ([]protocol.EventPage, error) {
		events, err := reader.ListEvents(history.Scope{Customer: request.Customer, Engineer: request.Engineer}, after, max(request.Limit, 1))
		events = insertOverrideEvent(events, override, after, max(request.Limit, 1))
		page := protocol.EventPage{Shard: r.id, Events: events, LastSequence: reader.Recent.LastSequence}
		if len(events) >= max(request.Limit, 1) {
			page.LastSequence = events[len(events)-1].Sequence
		}
		return []protocol.EventPage{page}, err
	}
	switch {
	case after >= recent.LastSequence:
		call.Reply([]protocol.EventPage{{Shard: r.id, LastSequence: recent.LastSequence}}, nil)
	case len(recent.Events) > 0 && after+1 >= recent.Events[0].Sequence: // A follower does not wait while the index is rebuilt.
		call.ReplyInBackground(func() []protocol.EventPage {
			pages, _ := readPage(history.Reader{Recent: recent}) // Only a table can fail.
			return pages
		})
	default:
		historyindex.ReplyFromHistoryScan(r.host.historyScans, r.indexer, call, request.Customer, readPage)
	}
}

func (r *replica) scheduleRepeats() {
	if r.IsServing() && r.machine.HasUnpublishedRepeats() {
		loop.ArmTimer(r.repeatTimer, custody.RepeatWindow)
	}
}

// publishRepeats logs an empty command, since any command ends the repeat window.
func (r *replica) publishRepeats() {
	if r.IsServing() && r.machine.HasUnpublishedRepeats() {
		r.ProposeCommand(custody.Command{}, nil, nil)
	}
}
